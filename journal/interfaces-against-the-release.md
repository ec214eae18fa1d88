# Publishing and following, against the release

Measured by models, on real processes.

## The question

Header version 3 became the default after `dfdd41a6`, and the chain and the store took many fixes. Is any way in or out of a node slower for it?

## Method

A program that uses only public interfaces ran on `dfdd41a6` and on the newer code in turn, each with its own defaults, and checked every answer.
It went through Go, HTTP, Rust and the command, with 1 KB, 128 KB and 32 MiB. It timed publishing on a lone node, publishing until three of four nodes had confirmed, eight callers at once, and a replay with bodies.

On a quiet machine of 32 cores, the geometric mean of all 42 cells was 5.90, 5.61 and 5.50 ms on `dfdd41a6`, and 5.29, 5.33 and 5.09 ms on `ff47fb73`.
32 MiB on a lone node took 0.55 of the time, and 0.8 with confirmations. On three shared cores like runs differ by a fifth, so there we went by counts of system calls and by profiles. Apart from the first row below, they were level.

## The two cells that were slower in all three runs

Each was repeated in turn on two running nodes, on three shared cores and a virtual disk. Times are ms a block: the median of the runs, and their range.

| | `dfdd41a6` | newer | syncs a block |
| --- | --- | --- | --- |
| Rust, `Producer::submit` of 1 KB, 8 runs | 1.57 (1.30 to 1.96) | 2.12 (1.80 to 2.67) | 2, and now 3 |
| Rust, `Client::publish` with a number, 8 runs | 1.54 (1.44 to 1.81) | 1.65 (1.46 to 2.34) | 2 in both |
| `larkcast follow --out`, 128 KB, 12 runs | 1.16 (0.77 to 1.46) | 1.17 (0.72 to 1.40) | 2 in both |

The command's gap was the disk's noise. The Rust producer's is real. It [now sends a request ID](bugs/rust-producer-makes-no-block.md), which the node syncs before it signs.

| option | why not |
| --- | --- |
| Go back to guessing the number | A submit could succeed and make no block. |
| Sync the ID beside the block | After a power loss the block could be there without its ID, and the retry would get `ambiguous`. |
| Put the ID in the block's record | It would save the sync, and is a change of the store's format. Not built. |

So the third sync stays. `Client::submit` with a number has two, and drafts that wait together share theirs.
