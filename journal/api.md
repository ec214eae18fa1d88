# The interfaces

## Timing them

The benchmarks in `cmd/larkcast/bench_test.go` time publish, fetch, follow and start-up through Go, HTTP and
the command. All figures here are real wall times on a shared 32-core virtual machine at a load average of
40 to 75, so only large ratios mean anything.

The slowest call is a publish (about 60 ms for 1.5 MB, confirmed by three nodes in one process), but HTTP added
nothing measurable to it, and its profile showed coding, sealing and hashing and none of the interface.
The worst gap between interfaces was `follow --out` over a backlog: two to four times the Go API's time with large
blocks, and 200 times with small ones. It fetched, wrote and synced one block at a time.

It now saves eight bodies at once, straight from the socket, and still prints in order and only after the sync.
A backlog of 16 blocks, with the command's start, in ms, in three alternating runs:

| block | one at a time | eight at once |
| --- | --- | --- |
| 1 KB | 45, 83, 74 | 41, 38, 25 |
| 1.5 MB | 135, 154, 133 | 78, 56, 57 |
| 16 MB | 990, 913, 889 | 388, 303, 357 |

Start-up was expected to be the trouble with an hour of blocks on disk. It took 4 ms against 2 ms when empty,
from a warm page cache after a clean stop; [store.md](store.md#opening) has the cold case.

## A pending publish is 504

202 is the usual word for "accepted, not done". But `curl --fail` and most HTTP libraries take any 2xx for
success, and success here means that the block outlives its producer's disk. So pending is an error status, and
carries the block's ID. The cost is that clients retry a 5xx, which [retries.md](retries.md) deals with.
For the same reason an unknown query parameter is refused: `?sequence=5`, if ignored, would lose the protection
that its author meant to have.

## The lab's way in

The lab has to wrap the socket and the disk of the very node that ships. Hooks in `Config` would be public API.
An internal node package behind a thin public one would repeat every method and its documentation. Instead the
hooks ride in the context given to `Start`, under a key from an internal package, as `net/http/httptrace` does.

## What checking the files found

Saving the network and config files in 55 ways that people and editors do gave one silent misreading: a no-break
space in `name`, which made another network whose nodes would simply never answer. Invisible characters there are
now refused. Thinking through the same mistake led to a second fault: a node restarted under another `name`
would have delivered the old network's blocks. The data folder now remembers its network.
