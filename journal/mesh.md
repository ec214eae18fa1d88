# Services on a mesh

## The problem

The core's top passed messages on by a closed switch, and called the chain three times for every message, votes included.
The votes imported the chain for three constants. Each part kept maps of state for each peer, 26 in all, and a list of
`delete` calls to match. Congestion control, streams and topics would each have added to the switch and the lists.

## How a service joins

| option | verdict |
| --- | --- |
| An interface with `Handle`, `Closed` and `Flush`. | The first plan. The chain needs three more calls: that the node has resumed, that the table has changed, and that a peer was heard at all, since a start asks every caller. Every other service would carry four empty methods. |
| Optional interfaces, found by type assertion. | Not built. A misspelt method would be skipped in silence. |
| A struct of functions, of which any may be nil. | Chosen. It also lets the core wrap one service for another: blocks tell votes to give way in one function of `core.go`, and neither package knows the other. |

## Where state for a peer lives

| option | verdict |
| --- | --- |
| Numbered slots that the mesh hands out. | Not built. Every part that has such state would need the mesh passed down to it, in tests too. |
| A map in each service, which the mesh clears. | Not built. A write after the close leaks for good, which the chain's budgets had a branch to prevent. |
| A short list on the peer, keyed by the slot's address. | Chosen. The zero value works, and a late write is freed with the peer. |

Maps that are walked or bounded stay maps, such as the pull's budget, which fades every account each second.

## Check

Moving the folders, and then adding the mesh, left the simulator's JSON the same byte for byte: `hostile-third`, `outages`,
`interrupted`, `quick-restarts`, and `vote-storm` on slowed processors, at 40 to 60 nodes with one seed each.

## The overlay in parts

`Overlay` had 194 methods. Its state was already grouped in structs, but any method could write any of them: the claims set a
flag of the proof, the acquaintances cleared the liveness' `cutOff`, and the hole punching wrote the claims.

| option | verdict |
| --- | --- |
| A package for each part. | Only for the roll call, which needs no contact: it gets three functions. The other parts all read a contact's flags, ping state and addresses, so nearly every field of it would have had to be exported. |
| Parts that know each other only by interfaces. | Not built. The `Overlay` would forward every call between two parts, and gain back many of the methods that it lost. |
| Parts in layers. Each holds the ones below it, and has one small interface for what is above. | Chosen. |

| part, lowest first | methods | calls upward |
| --- | --- | --- |
| `roster`, `transport` | 7, 4 | none |
| `liveness` | 24 | 8 |
| `reachability` | 38 | 2 |
| `finder` | 13 | 5 |
| `puncher` | 12 | 2 |
| `cells` | 15 | 3 |
| `dialer` | 18 | 6 |
| `rollcall.Call` | 15 | 2 |
| `Overlay` | 92, and 7 on its adapter for the session layer | |

Liveness has the widest interface because every Ping carries the claims, which draw on most parts. A part may still read the fields
of one below it; only convention keeps it from writing them. The split adds about 470 lines, for constructors, interfaces and invariants.
The parts are built in the order in which the old code drew random numbers, so the simulator's JSON stayed the same byte for byte:
`hostile-third`, `outages`, `interrupted`, `quick-restarts` and `mostly-nat`, at 50 nodes with one seed.

## One backoff

`env.Backoff` is a schedule, and its user keeps the latest pause. A type that kept the pause itself would have needed a constructor
call in every cell and group member. It replaced eight hand-written pauses. Three of the mesh remain. The reach check's (0, 1, 3, 7 s)
and the handshake's (no cap, and a fixed last wait) would have changed. The bandwidth trains' is to go with the trains.

No further exchange moved onto `Ask`. A Pong counts after its retry has left, and the pause depends on how many peers are silent.
A Check is answered by third parties, a Challenge has no timer, an invitation's pause grows to ten minutes, and a handshake has no peer yet.

## One fake network

Six harnesses each had their own event loop, and most their own link and table. `nettest` has those once. The bandwidth estimator's rig is not on it.
We expected to save 800 lines. The harnesses lost 115, and `nettest` has 278. Most of each was particular after all: NAT for the overlay,
disks and a stand-in overlay for the chain, a choked downlink and tallies for the votes. Each still decides which paths are cut.
The overlay's keeps its unpaced uplink, and the fetcher's nodes still share one process, so that their timing stays as it was.

The first version set a host's wake timer anew after every turn. That changed the order of simultaneous events, and
`TestGroupsMendAfterNewcomersRestartsAndRebinding` failed. It passes with the old order, which the host now keeps. But on the old harness
it also fails for 3 of 60 seeds. With `-seed 43` a punch is late. With 29 and 35, two nodes behind NAT still have no session after
30 minutes, though one counts the other in its group. The cause is not known.

## What the whole change costs the simulator

`92772d5` against `14905f3`, which has the mesh, the split packages, `Ask` and the siblings. Three runs of each in turn, on 32 idle cores.
A run simulates six scenarios side by side, each with 400 nodes for 24 s on seed 5107. It took 30.0 to 33.9 s before and 32.5 to 34.8 s after.
Processor time was 618 to 692 s before and 679 to 732 s after: 3% more at the median, and more in each pair.

| scenario | block p95 before, s | after | upload before | after | vote p95 before, s | after |
| --- | --- | --- | --- | --- | --- | --- |
| `larkspur` | 0.425 | 0.423 | 1.41 | 1.40 | 0.44 | 0.43 |
| `vote-storm` | 0.450 | 0.449 | 1.42 | 1.43 | 0.43 | 0.43 |
| `dead-delegates` | 0.454 | 0.453 | 1.54 | 1.57 | 0.45 | 0.44 |
| `hostile-third` | 0.829 | 0.889 | 1.74 | 1.72 | 1.50 | 1.57 |
| `bad-links` | 0.478 | 0.478 | 1.47 | 1.48 | 0.50 | 0.52 |
| `loud-voter` | 0.466 | 0.468 | 1.42 | 1.41 | 0.46 | 0.44 |

No run broke a promise. One seed cannot say whether `hostile-third` has really slowed.

### Looking for the 3%

Profiles of `larkspur` and `vote-storm` with 300 nodes and one worker have no function above 4%. Nearly all of the time is cache misses, and a miss moves to
whichever function first touches the memory. So `record.parseRoundVote` seemed to have added 2.7% to `vote-storm`, while `Schedule.Identify` had lost 2.5%.

| found | share of `larkspur` | change |
| --- | --- | --- |
| The mesh read every service's struct for each datagram and flush. | 0.6% | One list for each kind of call. |
| `peer.Slot` scans a peer's slots, mostly for the table of heads in a start. | 1.4% | An entry has 24 bytes, from 32. The scan stays. |
| Each vote looked its census sheet up in a map. | 1.1% | The latest sheet is kept at hand. |
| Each vote's key was compared with a stretch's voters. | 1.1% | Tags are compared first. |
| The lab's lying cipher wrapped every session. | 0.5% | Only in a plan with such lies. |

Only the first two came with the package moves. After the first four changes, four scenarios with 80 nodes gave the same JSON, byte for byte.
No gain is proved, for any change alone or for all. Three runs of each, in turn on three cores of a machine with a load of 80 to 110, took this user time in seconds:

| scenario | `92772d5` | before these changes | with the first four, and the [last moves to `Ask`](ask.md) |
| --- | --- | --- | --- |
| `larkspur` | 56.4, 60.1, 64.7 | 61.4, 63.5, 64.1 | 61.1, 62.9, 65.9 |
| `vote-storm` | 111.7, 114.6, 120.0 | 119.2, 128.5, 138.9 | 116.3, 116.9, 120.1 |

A second series had all five, and shared its cores with tests. `larkspur` took 56.6, 58.4 and 64.6 s with the release, against 62.6, 65.3 and 67.4 s.
`vote-storm` took 113.1, 116.3 and 136.6 s, against 126.4, 132.4 and 136.4 s. So the simulator is still slower than the release, and one binary's spread is as large as the gap.
