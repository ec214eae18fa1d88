# A third review of the checker

2027-01-06. The review is by a model that had changed none of the checker. It read every change to `check`, `quorum` and `faults` from `c26eb5d`,
which added the [second review](checker-review-2.md), to `a1b9882`. Figures are simulated unless they say otherwise. No rule was edited.

The checker catches every planted bug of the suite. It has no new kind of excuse. One rule is wider than its reason: when a bare ref binds a number.

## What is too wide

`189b0d4` lets a ref bind only if its sender had the header. The idea is right. A node cannot wait for a header that nobody has, since anybody can invent a ref.
But `couldAsk` looks for the header only in the 2 s after the ref. Later it wants the whole block, though a header is all that the signer needs.

In both stories a standby wakes at 13 s, has a ref from node 4 at 14 s, and signs that number again at 20 s. Each should break `seq_reused`, and breaks nothing.
The first was caught before `189b0d4`. The second is the earlier review's "one moment frees a ref", which was closed only for a sender with the body.

```go
ref := func(w *world, more ...plan.Fault) {
	w.wakeAndSignAgain(more...).Mentions = []record.Mention{{Arrived: record.Arrived{At: 14 * sec, From: 4}, Ref: w.headers[4].Ref()}}
}
tell(t, []story{
	{"the sender gets the header 2.1 s after its ref, and stays in touch", func(w *world) {
		ref(w)
		w.hasHeader(4, 16100*ms, 4)
	}, breaks(check.SeqReused)},
	{"it has the header all along, and pauses for 1 ms", func(w *world) {
		ref(w, fault(scenario.Pause, 15900*ms, ms, 4))
		w.hasHeader(4, 13500*ms, 4)
	}, breaks(check.SeqReused)},
})
```

This, in place of `sender.kept(v)` in `couldAsk`, closes both:

```go
has := sender.kept(v)
header, gotHeader := c.shown(sender, by, func(b record.Block) bool { return b == v.Block })
if gotHeader {
	has = has.or(span{header.At, by})
}
```

It has since been applied, with both stories. It was tried with `go test -overlay`. The checker's tests pass, and so do seeds 112000879, 91000692 and 91001103, and 400 small schedules from 131,001,000, counting
wrong answers and stuck nodes. A sample of 400 does not show that the product never leans on the gap.

The reason that was given for `189b0d4` is wrong in one detail. The listener does not record questions for a header. In seed 112000879 the ref came in a
request for receipts, which a woken peer passed on. The verdict on that seed stands.

## Verdicts

| change | verdict |
| --- | --- |
| A ref binds only if its sender had the header. | The nearest rule, but for the two stories above. The letter is "no message that it got named the block". |
| The three stories that `189b0d4` changed | Fair. Each gained the header that its sender is meant to have, and kept its verdict. The old record of one is a new story, which passes. |
| Any later 2 s with a sender that has the block bind. | Stricter. |
| A bare top names the body if its sender had finished saving it. | Stricter, and implied: only "a header whose body nobody can supply is not a head". |
| An answer names what its sender had whole when it arrived. | Implied by the same words. A copy that is mended in the round trip now binds. |
| A version that was signed and never saved, on any node of its key | Implied: "If one producer signs two blocks with one sequence number". It needs that signature, a crash, and a saved successor that names it. |
| `not_yet` while the links are full | Implied by the second and third rows of section 6, for a node that could not know. |
| A full disk gives up an unlisted block that an inventory still finds. | Implied by the fifth and sixth rows. It needs both. |
| A possible conflict behind a single position; positions in a quarter of the schedules | The nearest rule. It needs a real fork, and is a false alarm and never a silence. The draw comes last, so no seed lost a fault. |
| Sends, shared machines, and lost votes that no node counted | Figures only. So no rule yet holds "every drop is counted". |
| `quorum`, and the rule on refused votes | Unchanged. |

What the second review lists as open is still open, such as the node behind NAT that counts itself. The exception is the damaged memory of peers, below.

## Planted bugs

All 13 of the suite are caught, with `-run 'Planted|Caught'`. These five are new, and were put into the product with `go test -overlay`.
Seeds begin at 131,000,000. Without a bug, the first 200 small schedules and the first 25 with votes pass.

| bug | schedules that caught it | mostly as |
| --- | --- | --- |
| Peers that are not ready count as ready ones. | 48 of 200 | `ready_early` |
| A header without its body does not raise the next number. | 23 of 200 | `seq_reused` |
| A start does not wait its 5 s for the header of an announced block. | **0 of 800** | Two directed tests of the chain catch it. |
| A voter refuses one cast in 200. | 23 of 25 | `votes_refused` |
| A voter refuses while a block arrives. | 25 of 25 | `votes_refused` |

The last 600 of the 800 ran with the stricter rule from before `189b0d4`, so that change is not why they missed it. The rule on refs is seldom exercised, and rests on its stories.

## The replaced tests

| test | verdict |
| --- | --- |
| `TestAProlongedStartWaitsForALateAnnouncementButNotForAStreamOfThem` | Both old limits are kept, with six announcers, and one announcer has a tighter one. But nothing showed any longer that a single peer's late ref is waited for: giving up after one question, in place of five, passed. `TestOnePeersLateAnnouncementIsWaitedForUntilItHasWithheldAHeaderForLong` catches that. |
| `TestACursorBeforeWhatAnyNodeKeepsEndsInAGap`, `TestAGapEndsTheStream` | They had a gap at once from a checkpoint alone, with every disk gone. No node can tell that from a false checkpoint, so it is not restored. The first now requires the note `checkpoint_unproven` meanwhile. |
| A gap behind a checkpoint, with no publish | Section 3 does ask for this where a peer keeps the header, and no test was left for it. `TestAPositionBeforeAnIdleProducersCheckpointGetsItsGapWithNoPublish` is one. A first guess of 1 s failed. No time is promised, and it has the 10 s of the other gap tests. |

## Both memories of peers are damaged

The node refused to start. That was a fault: "A node that starts or wakes, whatever its disk holds, asks every peer that it knows or learns of".

| option | outcome |
| --- | --- |
| Refuse, and name the file | It needs an operator. Its remedy, to remove the file, gives the node the weakest quorum. |
| Start as a node that remembers none | That is the letter of the third quorum. Tried: the producer was ready on one wiped bootstrap node's answer, without its own block. |
| Start, and take only ready peers for a quorum | Chosen. The damaged file stays until the store has peers, so a restart does not weaken it. |

The price is that a network with too few other nodes to make a quorum of ready peers waits for `force-ready`, as the status says. It needed an operator before too.
The audit's `damage` now requires the start and the note, and passes on real processes. The schedules never damage a `peers` file, so `quorum` has no such case.

## The gaps in sessions' counters

`Peer.Skipped` is a lost signal and not dead code. The estimator reads it, [link.md](../docs/protocol/link.md) describes it, and only the estimator's test rig set it, in `920cbc4` too.
So a downlink that fell was found by probes alone. It breaks no promise. The commit "Probe a stable link seldom, and read the gaps in sessions' counters" sets it.
