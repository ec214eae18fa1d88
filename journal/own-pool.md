# Pools on real nodes, and a head start for sidecars

Known transactions worked in Go and in the simulator. A sidecar could neither lend a mempool nor name spans, and `larklab run` ignored `[mempool]`.
All figures here are real, from four cores of a machine whose load average was about 100 on 32. Nothing below was run at over 40 nodes.

## The lab's pools

A machine runs 80 nodes, so a pool must cost a node next to nothing. Only the last option was built.

| option | cost for each node and block of 1.5 MB |
| --- | --- |
| The lab posts to each node over HTTP. | 8.5 ms, as measured below, and its own copy of the bytes |
| Each node makes the plan's pools itself, as the simulator does. | It draws and hashes every body, and that form keeps them all for good. |
| The lab writes one file for each slot, which all nodes map. | A binary search and a copy for each transaction. The pages are shared. |

The file has a bit for each transaction and node, so a child needs no plan. `Get` copies, because a node may keep bytes after their file is unmapped.

`larklab run SCENARIO --nodes 40 --set warmup=6s --set duration=15s --set drain=5s --set votes.rate=0`, one run each:

| scenario | p50, p95 in s | upload | CPU for a node and block | p95 of resident MB |
| --- | --- | --- | --- | --- |
| `larkspur` | 0.376, 0.492 | 1.45 | 52 ms | 55 |
| `mempool`, filled at no cost | 0.219, 0.310 | 0.55 | 34 ms | 67, with the shared pages |

## Spans over HTTP

A block's list is about 260 KB of text, too much for a header or a query. JSON would need the block in base64. The first plan put N lines before the block,
with N in the query. But with an N that is one too small, the last line becomes part of the block and is signed. A multipart form cannot slip that way, and `curl -F` writes it.

## The node's own pool

- It has no call to remove a transaction, which a sidecar could forget to make. One that a block has used goes first, so `dropped` counts only those that might still have helped.
- A topic's message never replaces an entry. Bitcoin's wtxid is the SHA-256 of a transaction's SHA-256, so anybody can post 32 bytes whose ID is a given wtxid.
- The guess of 200 bytes of overhead for an entry was too low: a full pool took 1.23 times its limit with transactions of 250 bytes, and 1.42 times with one byte. With 300 it takes 1.04 and 0.82 times, and 1.13 with 1,025 bytes.
- It is off by default. Otherwise each subscriber of a topic would fill that memory, also where no producer names spans.

## Real blocks

`go run ./bench/headstart -block FILE -seed N`, with and without `-plain`: 30 nodes on the links of `larkspur`, six blocks, and no votes. The blocks are Bitcoin's 702,861
(1.38 MB, 2,500 transactions) and 925,262 (1.83 MB, 2,959). Lock times are changed for each slot, and a tenth of the transactions, drawn anew for each run, are private.
Pools are filled at no cost. Each pair ran at once, half a slot apart.

| block, seed | p95 in s, plain | with spans | upload, plain | with spans | share known |
| --- | --- | --- | --- | --- | --- |
| 702,861, 101 | 0.381 | 0.230 | 1.33 | 0.54 | 0.88 |
| 702,861, 102 | 0.363 | 0.208 | 1.36 | 0.49 | 0.89 |
| 702,861, 103 | 0.373 | 0.206 | 1.52 | 0.56 | 0.81 |
| 925,262, 101 | 0.461 | 0.310 | 1.28 | 0.51 | 0.87 |
| 925,262, 102 | not run | 0.288 | not run | 0.50 | 0.87 |
| 925,262, 103 | 0.401 | 0.247 | 1.38 | 0.61 | 0.74 |

## With the transactions on the same links

`-topic -seed 101`: three nodes post each block's transactions from 3.5 s until 0.5 s before its publish, with or without spans. One run each.

| block | p95 in s, plain | with spans | upload, plain | with spans | share known | the topic's own upload |
| --- | --- | --- | --- | --- | --- | --- |
| random, 0.5 MB | 0.339 | 0.265 | 1.48 | 0.54 | 0.88 | 1.00 |
| 702,861 | 0.397 | 0.402 | 1.29 | 0.80 | 0.62 | 0.91 |
| 925,262 | 0.668 | 0.497 | 1.34 | 0.86 | 0.60 | 0.83 |
| the same, with both runs at once | 1.430 | 1.704 | 1.25 | 0.92 | 0.49 | 0.87 |

- **Free pools flatter the result.** The gain in upload remains, but one real block gained nothing at p95 (0.25 s against 0.31 at the median). The run of the larger kept three quarters of the four cores busy, so processors and links are not told apart here.
- Running both at once was a mistake, since that needs more cores than there were. It does show that spans were no gain on an overloaded machine.
- Each real block has one transaction that a topic cannot carry, being over 128 KiB: 170 KB and 238 KB, or an eighth of the block. A chain must move those another way, and post them to the pool.
  The rest of the lower share was not traced.

## The cost of each interface

`go test ./cmd/larkcast -run xxx -bench Spans -benchtime 5x`, in ms, from the call until three other nodes have the block on disk. Four nodes share a process, on loopback with no shaper, so fewer bytes gain little.

| block | plain, in Go | spans in Go | over HTTP | with the command | filling a pool in Go | over HTTP |
| --- | --- | --- | --- | --- | --- | --- |
| 1 KB | 7.7 | 7.0 | 6.4 | 18 | 0.007 | 0.35 |
| 1.5 MB | 24 | 20 | 25 | 39 | 2.0 | 8.5 |
| 16 MiB | 155 | 180 | 256 | 358 | 34 | 99 |

A form is scanned for its boundary, and its block copied once more. The command also parses the list and writes it again. Neither was tuned.
