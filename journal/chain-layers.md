# The chain in layers

It replaces the layout of [chain-packages](chain-packages.md). A model made the change and the measurements.

## The problem

That page split the chain into eleven packages, and said that they call each other in circles "because the protocol does".
Each part was made empty and then given the others through `Connect`. A reader could start nowhere: `logs`, at the bottom, called
`history`, and five packages declared an interface to `readiness`. The phase of a start was implied by three times and a flag.

| | before | after |
| --- | ---: | ---: |
| Packages under `chain` | 12 | 6 |
| Arguments of `Connect` | 101 | 0 |
| Upward interfaces | 26 | 7 |
| Their methods | 90 | 19 |
| Upward calls through a function value | 4 | 2 |
| Fields of a start | 27 | 22 |
| Lines, without tests | 20,010 | about 20,400 |

The lines include a little other work of the same hour. Nothing got shorter: the gain is in the order.

## What each step removed

Most of the circles were not the protocol's. A lower part asked a higher one for a fact that the higher one merely stored.

| step | what it removed |
| --- | --- |
| The phase is a value, `log.Sync`, with one transition function. | The questions `Starting`, `Informed`, `Ready` and four more, in all five `Readiness` interfaces. |
| Skips and removals are data of `log.Set`. The tracked keys and the time of the next pruning are data of `log.Node`. | `Endings` in `logs`, `Records` in `history`, `Upkeep` in `limits` and `intake`, and all but two methods of `Bases` in `logs` and `intake`. |
| The table of heads is three things: what peers have said (`peers.Table`), the pursuit of it (`Pursuer`), and the answers to peers (`Server`). | Five of the six interfaces of `heads`, and eight of the nine questions that `intake` asked of it. |
| `Endings` lies below `Wants`. It needed one number of them, which it is now given. | `Endings` in `intake`. |
| `Keeper` lies just above `Wants`, since it now reads the phase and the skips as data. | The other four `Upkeep` interfaces. |

The packages were merged last. Before that, each part was a package of its own with no import cycle, so the compiler has
shown the order to be real. Since the merge, the order of the constructors in `catchup.New` keeps it.

Older pages and patches name the old packages:

| was | is |
| --- | --- |
| `local`, `logs`, `limits` | `log`: `node*.go`; `set.go` and the rest; `limiter*.go` |
| `quorum`, and the rows and claims of `heads` | `peers` |
| the rest of `heads` | `catchup`: `pursuer*.go`, `server*.go` |
| `intake` | `catchup`: `want*.go`, `saver*.go`, `versions.go` |
| `history` | `catchup`: `bases*.go`, `gaps*.go`, `forks*.go`, `endings*.go`, `agreement*.go`; and `log/skipped.go` |
| `readiness`, `upkeep` | `catchup`: `tracker*.go`, `keeper*.go` |
| `replica` | `publish/receipts*.go`, `catchup/records*.go` |

## Options

- **Merge only.** It would have removed most interfaces and no call. Not built.
- **Flags for the upkeep,** which the review drains. That was the plan, and would have changed the order of work in a turn, and so every seed.
  It was not needed: only the time of the next pruning had to become data, and the keeper then sank below its callers.
- **All of `heads` in `peers`.** It calls 18 methods of the wants, which would all have pointed upward. Not built. So the
  pursuit is in `catchup`, which has 9,900 lines where 6,000 were planned. The fields of a `peers.Claim` are exported, and changed from there.
- **`Records` in `publish`.** A start and a sentry's answers both call it, which would have taken another interface. It is in `catchup`.

## What still points upward

`upcalls.go` has all the interfaces but one: `log.Claims`, which is the table of heads. Eleven of the 19 methods are events, such as a save
or the end of a start. The two function values are the chain's own `review` and `relist`. Two pairs still call each other
inside a package, and are built by one constructor: `Table` and `Memory`, and `Wants` and `Saver`.

## Majorities

`quorum` took over all of them, with their ties as they were. Three looked alike and are not: a base takes the lower median, the
number at which most peers wait takes the upper one, and a jury is overruled by exactly half.

## How it was checked

Every datagram of the chain's short tests was hashed with its time, in about 1,450 networks, and so were the records of four random
schedules, two of them with trusted nodes. `-traffic` now does the first. All were the same before and after, but for one test that ranges over a map, and three of peers without salts, which were replaced or deleted.
One comparison takes about 4 minutes on four busy cores.

Two calls moved by a few statements: a start hears of a peer's first answer after the row is marked complete, and not just before, and
a removed key's last awaited number is noted after all logs are classified. No hash shows either.

## Wrong guesses

- **A node could begin in the phase `Polling`.** It reads its store before its first start, and counted as informed then, by the accident of a nil pointer.
  A sentry relies on that: in `Polling`, one that restarts with a checkpoint which its own store bears out was still "looking for that block's header" after it was ready.
  So it begins in `Ready`, which no event sees. The price is as before: a sentry whose store has only the checkpoint's block, with a lost one below, skips that
  without asking peers. In the one such case that was tried, the key's node still named the lost block and replaced it.
  **That guess was right after all.** A later test showed the skip: the sentry began at 4 while its peers waited for 2. The key still named the loss, with its disk, without it and with the same checkpoint, so nothing was lost.
  The node now begins in `Polling`. What had been missing was to weigh the held headers again once it is informed, or forced.
- **The plain fingerprints serve only peers older than `977975b4`.** That release hashes them into its salted sums, and so does the rule that 48 versions
  end a branch. Without them the two releases' digests would differ for good. Only the check for a peer that knows no salts could go.
