# Splitting the chain into packages

Its layout of the chain was replaced: see [chain-layers](chain-layers.md).

## The problem

`Chain` had over 440 methods, and any of them could change any field. One struct, `log`, held what seven concerns knew of a
producer. The chain also built the fetcher, the server and the latency meter, and was handed the push after construction.
Congestion control and streams had no place to go.

## What there is now

`bulk.Mover` owns the push, the pull and the meter. It is a service of the mesh, and calls upward through `bulk.Owner`,
which has six methods. The chain is eleven packages. From the bottom up:

| package | owns | methods on its largest type |
| --- | --- | --- |
| `local` | identity, store, lists, answer budgets | 23 |
| `logs` | what the node holds of each producer | 45 |
| `limits` | each producer's use of its rates and share | 24 |
| `intake` | awaited blocks, verdicts, the queue for the disk | 80 |
| `heads` | rows and claims | 78 |
| `quorum` | remembered peers, the bootstrap list | 37 |
| `history` | bases, checkpoint, skips, endings, gap searches | 46 |
| `replica` | requests for receipts, recorders, errands | 12 |
| `readiness` | the start and the lapse | 72 |
| `publish` | drafts, pending blocks, holes | 77 |
| `upkeep` | pruning and small writes | 10 |

A part keeps its state for a producer in a `logs.Slot`, which is a slice indexed by the log's serial. A map would have added
a hash to every look at a producer's claims. Four fields that only a start used left the row.

## Options

- **Four packages** (heads, readiness, publishing, history). Admitting and saving fit none of them, and all four read the logs.
- **`heads` below `intake`.** The pursuit of a claim needs the awaited blocks, so it would have moved up, and changed claims from
  outside. With `intake` below, claims and wants are each changed by one package, and `intake` asks eight questions upward.
- **Accessors for every shared field.** `Log`, `Row`, `Claim` and `Want` export the fields that others read instead: 17, 14, 4 and 4.
  A type-checked scan at the split found one assignment across packages, the new lists in `SetNetwork`. The compiler does not enforce that.

Only the chosen layout was built.

## What it cost

The split added 1,690 lines of imports, constructors, interfaces and package comments. The parts still call each other in
circles, because the protocol does: a start waits for claims, and claims are treated otherwise in a start. There are 26 upward
interfaces, of one to eight methods, so parts are made first and connected afterwards. The split names that coupling and does not remove it.

## How it was checked

The simulator's JSON stayed the same for five scenarios. That was a weak check: it passed with a nil map that crashed on
the first rejected block. So every datagram in the 697 worlds of the chain's tests was hashed with its time, before and after.
Some differed, because the test network never called the mesh's `Heard`, and had relied on a second call that the split removed.
With that call added, all were the same.

One thing does differ. Rows are found through a `peer.Slot`, so a peer whose session has ended no longer counts as chosen when
its earlier announcement is taken up, or as a recorder that has answered a sentry's errand.

`outages` with 50 simulated nodes took 35.1, 35.8 and 34.7 s of CPU before, and 37.3, 30.9 and 28.6 s after, run alternately on a busy machine.
The package's tests took 68 s on five cores, and take 18 to 36 s in parallel. None took over 4 s alone, so none is behind a flag.
