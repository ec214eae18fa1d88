# A second review of the checker

2027-01-06. A model that had not changed the checker read its change from `920cbc4` to `7660968` against the new promises. All figures are simulated.
There were two questions: does it still catch every planted bug, and does it excuse anything new but the third row of section 6?

It catches them all. It did excuse more, in five ways that are now closed and in one that is not.

## What is still open

- **A node behind NAT that counts itself.** The checker takes the word of the node's store, and the reason given is that tiny networks cannot tell.
  But it happened in 20 of 120 schedules, 8 of them with 19 to 61 nodes. Such a node needs only half of those that it remembers, if their number is even.
  That is as safe as the promise only if the others remember it too, which nothing checks. A product that always lists itself passed 50 schedules.
  `TestOnlyAReachableNodeCountsItself` now catches that bug, but the allowance is still wider than its reason.
- **The checker believes what a disk remembers.** A product that never saved its peers passed 50 schedules, as the wording lets it. The chain's tests catch it.
- **Seed 77000420 breaks `ready_early`,** with and without this review's changes, at `1ad1437`. A node's list lacked the only producer, so it was behind when its
  start ended. A peer called 54 ms before it got ready again, and the checker wanted that peer's answer. No block was missing. The seed passes at `7660968`, but seeds move with the code,
  and nothing there is aimed at this.
- **A position whose blocks nobody has gets its gap late,** if every disk is gone: only after a publish with a number bears the checkpoint out. See the changed tests below.
- No share is reported for refused votes, though section 6 asks for one for each excuse. That was so before.
- With `confirmations = 0` and no other bootstrap address the product needs nobody, and the checker allows that only if it remembers nobody. The wording bears both readings. The product [now follows the checker](bugs/only-bootstrap-node-ready-alone.md).
- The checker has no sentries, and does not check that a spared producer is named. The product's own tests have both.
- The README's example is started only by the audit, which neither `go test` nor CI runs.

## Records that it should not have passed

Each is a doctored record that broke no rule which it should have, and is now a story in `internal/lab/check/allowances_test.go`.

| the record | why it passed | now |
| --- | --- | --- |
| A node is ready without a block, 11 s after one refusal or a partition of 1 ms. Or one holder refused and another did not, or the holder never had its 5 s. | Any such moment in a start meant "served below the stated rate", and only the first holder was looked at. | A cause lapses after 10 s. Each holder needs its own, and its 5 s. |
| A standby is unready for 12 s, and lacks nothing for over 0.7 s. | Any block of its key in flight was cause to wait, for 10 s more. So a standby's readiness and slots were hardly judged while the other node published. | That holds only for the blocks that it signed. |
| A standby sleeps while a number is signed, is told of it as it wakes, and signs it again. | "After this one's start began" was counted from the process's start. | A waking is a start. |
| A publish fails for the same two blocks every 7 s, and is never confirmed. | Each failure gave the slot 10 s anew. | Once for each block that fails. |
| A read denies a block whose header came from a node that had been mute. | A mute node passed for a forger. | Only a forger may go unheard. |

The product was not leaning on these. With them closed, 1,000 small schedules from 77,000,000 had only the failure above. On `0735f36`, 250 small,
30 full-size and 80 voting ones from 78,000,000 had none. Only wrong answers and stuck nodes were counted.

## The allowances

| allowance | verdict |
| --- | --- |
| `could_not_know` | The third row. |
| `not_served`, the spared backlog, unlisted and greedy keys, the operator's command | Implied: "its holders serve it below a stated rate", "at most one of several active ones whose backlog passes a stated number of bytes", "cannot … make nodes unready", "or at its operator's command". |
| An address, a ref or a later answer counts only from 2 s before readiness. | The nearest rule. Section 2 ends the wait at 5 s whatever has just come. A header gets no such time, nor does a ref or an answer where a number is signed. |
| 15 s to get ready if a node is silent | Implied: 10 s, and "5 s have passed since the quorum formed". It is a little wide, since the node need not know the silent one. |
| Behind from 8 s | The nearest rule, and not new. The code allows it at any time in a wait of over 8 s, and the documentation now says so. |
| A node behind NAT counts itself. | Not justified as it stands. See above. |
| The model of a voter's uplink | Implied: "A node refuses a cast that it cannot spread", and "nearly their rate". Its 75% is not the product's 95%. A slow link used to excuse every refusal, and a class's or a told rate none. The halving after a fall is the nearest rule. |
| Two syncs a block | The nearest rule: a number must be known from "its own disk, damaged or not". It counts only under a slow disk. |
| A rival restarts a slot's 10 s. | Implied, now that it is once: the publish "fails and names it. The key goes on". |
| A loss is not named while a rotten copy is unread. | Implied: "A damaged block is found on read". Any unread block of the key will do, which is wide, but the old limit of 30 s stands. |
| The lab's application gives up numbers that its node is about to use again. | No excuse. Each signature is still judged, and an unconfirmed slot is still owed. It happens only with a shared key or without numbers. |
| A block that no disk had at a start is live when published again. | Implied: "A header whose body nobody can supply is not a head, a conflict or a miss". The old checker had it too. It now has stories on both sides. |
| A recent forger's header does not bind a read. | The nearest rule, within a test that is itself new. A ban is shorter than these 10 s. Only a header's first delivery is recorded, so an honest repeat does not bind either. |
| A header from before a crash does not bind the next life. | The nearest rule. A header that was saved without its body is not seen, as before. |
| A conflict names one version, over 24 blocks behind the cursor. | The nearest rule. It needs a real fork, and it is a false alarm and never a silence. |

The other rows of `docs/checker.md` are as they were, or stricter.

## Planted bugs

The seven of `920cbc4` are unchanged and caught, and so are the six new ones. These 18 were put into the product with `go test -overlay`.
The schedules begin at 77,000,000, and ran mostly on the checker as it was before this review.

| bug | directed tests | schedules |
| --- | --- | --- |
| One ready peer too few | **missed** | 2 of 50 |
| Subnets ignored | **missed** | 0 of 50 |
| A node always counts itself | **missed** | 0 of 50 |
| Half of the remembered nodes is most | caught | 10 of 50 |
| Any answer stands for the bootstrap nodes | **missed** | 5 of 50 |
| Peers are never saved | caught | 0 of 50 |
| A wait of 4 s | caught | 31 of 50 |
| No wait for named blocks | caught | 4 of 50 |
| Holders get 2 s to serve | caught | 1 of 250 |
| Receipts for both versions | caught | 8 of 250 |
| A receipt covers a contested predecessor | caught | 0 of 50 |
| The own header is not synced; is not marked as own | both caught | 0 of 50 each |
| A greedy key makes nodes unready; its limit is lifted | both caught | 0 of 250; 0 of 50 |
| A voter admits every cast; uses half its uplink; never resends | all caught | 0 of 50 each |

The directed tests were those of the chain, and the nearest of the store, the votes and the fault suite. The four that they missed are now caught by
`internal/core/chain/quorum_test.go`. The schedules' votes are too few to fill an uplink, so they say nothing about a loud voter.

## The changed tests

| test | verdict |
| --- | --- |
| The seed in the data folder's damage test | Fair for a key that a node draws: about two changes in a million go unseen. A chosen key with few letters in its hex has less protection, and one with none has none. |
| `retry_test.go`, `TestARetryHasTheSameLabel` | Stricter, but they lost two cases: a retry with a label, and a call that ends during its save. Both are back in `retry_cancel_test.go`. |
| The `wait=0` case | Stricter: a 200 became a refusal. |
| The two gap tests, and the audit's `gap` | They demand the same gap, but only after a publish. The old ones had it at once, from a checkpoint that nothing bore out, which is no longer believed. So they are weaker in that. |
| `fork` | As strict. Its block can no longer be confirmed, and one story turned from passing to `seq_reused`. |
| `TestOnlyAnswersMakeANodeReady` | Stricter in `waking_test.go`, but for a pause and a suspend without a confirmed block. Those are back. |
| The rot and arrival stories | As strict or stricter. |
| `newWorld` waits until peers are remembered. | As strict, and it is what catches peers that are never saved. It keeps the chain's tests out of a node's first second, where the [audit](audit.md) has one unexplained finding. |
| `TestSilenceNeverMakesTheOnlyBootstrapNodeReady` | Stricter. |
| The listener's `Memory.Self` | It reads the disk and not the core, but the product writes that disk. See the first open item. |

Every other case of the issue has a directed test. That each fails on the old code was not checked again.

## The changes since, up to `d04e6d3`

Model-reviewed, by a model that had written none of them. All figures are simulated. The checker was not changed, since a sweep was under way.

### What is open

The first six were wider than their reasons, and [have since been narrowed](#the-six-narrowed). Doctored records show all but the first, which is from reading the listener.

- **One ref can hide all others.** The listener keeps only the first message with each ref, and that now binds a number only if its sender could be asked.
  So a ref from a peer that is gone hides the same ref from one that is there. It should keep one for each sender.
- **One moment frees a ref.** Its sender pauses for 1 ms, 1.9 s after it, and is in reach for the 3 s until the number is signed again. That passes.
  Any 2 s in touch with a sender that still has the block should bind.
- **A bare top is taken at its sender's word.** The change matters only when the record shows that the sender had the whole body. A node may then be ready
  without a confirmed block that a holder behind NAT named in its first answer, and that counts as `could_not_know`. Nothing checks that a head is true, and the listener's `Bare` has no test.
- **A copy that is mended while the question is under way is not named,** though the answer names it and its sender can serve it. The window is one round trip.
- **A version that was never saved needs no crash.** Any call that was never confirmed counts as cut short. A saved successor must still name its bytes.
- **The audit gives a voter that woke up to 30 s,** not 10, if it started shortly before, even if it has taken a vote since. A start at 60 s, a vote at 61 s, a waking at 66 s and a refusal at 89 s pass.
- **The audit's `damage` requires a refusal that the promises do not.** See the table.
- The record has no heads or refs that reach a ready node. So while its links are full, only a header shows that it "knows of the block".
- A possible conflict needs no resumption: a stream that never broke may give one too, once its producer has forked.
- The audit's `retry` checks the command's exit code, and not that it names both numbers. `many_test.go` resumes its 4,200 producers without lineages.

### Verdicts

| change | verdict |
| --- | --- |
| `not_yet` while `capacity` excuses a wait | Implied: "Above its head it answers "not here yet"", and the third row owes the block "as above", where "the links or processors cannot carry the bytes in the time". It holds only for a node that could not know. `absent`, `expired` and a delivered header still fail. |
| A conflict names a version that was signed and never saved. | Implied: "If one producer signs two blocks with one sequence number", and "That event comes before any block whose predecessor is not the last one delivered". |
| A possible conflict after a real fork, over 24 behind the cursor | The nearest rule. "Every version that a node has saved is either delivered or named", and a bounded cursor cannot say which differ. It is a false alarm and never a silence. |
| The same behind a single position, in the lab and the audit | The nearest rule, for the same words and "This holds for any number of producers". It needs a real fork, and leaves out the position's own number. |
| An answer names only what its sender had whole. | Implied for a copy that stays rotten: "A header whose body nobody can supply is not a head". But such a sender never bound the node, so the only new excuse is the mended copy above, which is not justified. |
| A bare top names no body. | Implied by those words if the head is true. Where the sender has the body it is the nearest rule for the receiver, which was told otherwise, and an unjustified excuse for the sender. A bare top still binds the number. |
| A ref binds a number only if its sender could be asked. | The letter is stricter: "no message that it got named the block". It is the nearest rule for a sender that is gone, since the node could only stop signing for good, on anybody's word. The two open items are not justified. |
| A full disk may give up an unlisted block that an inventory still finds. | Implied: "The producer is unlisted here", and "The node's disk is full". It needs both at the inventory. |
| The audit's `retry` | Implied: "A node that cannot tell a retry from a new block with the same bytes refuses, and names both numbers." |
| The audit's `damage` | Safe and loud, but not implied: a node asks its peers "whatever its disk holds". It could start, and take only three ready peers for a quorum. Removing the file, as it is told to, gives it the weakest quorum. |
| 10 s for a voter that woke | The nearest rule: it "refuses to publish or vote" until ready, and may wait until "5 s have passed since the quorum formed". The old 5 s could not be kept. |
| The line limit in `many_test.go` | Fair. It grew by exactly the new field's 21 bytes, and no promise sets it. |

### Does the product lean on them?

The allowances for `not_yet`, the whole copy, the bare top and the ref were undone with `go test -overlay` at `343b3ca`, and 2,000 small schedules from 91,000,000 were run.
Only wrong answers and stuck nodes were counted. Two failed, both for the ref: 91000692 and 91001103. In each the ref was queued for a sleeping node, and its only sender
was out of reach at the waking and then lost its disk's latest state. That is the case which the rule is meant for. The other three allowances were not needed, but their cases are rarer than this sample.
With every ref recorded, and not only the first, those two seeds and 600 schedules from 91,002,000 passed.

### Tests

All 13 planted bugs are caught, in the quick runs. `-run Planted` selects only nine of them: `-run 'Planted|Caught'` has the rest too. The 18 bugs above were not planted again.

Five allowances had no story: the whole copy, the bare top, the ref, and positions in both checkers. They are now in `internal/lab/check/naming_test.go` and `audit/allowances_test.go`,
with failing counterparts, and with more of those for `not_yet`, the forgotten hash and the voter. Eight allowances were undone one at a time, all but the full disk's and the voter's, and each time a story failed.
`retry`, `damage` and the line limit are direct expectations, with no record to doctor. The audit's scenes were not run.

### The six, narrowed

| allowance | now |
| --- | --- |
| One ref hides the others. | The listener keeps one for each sender. |
| One moment frees a ref. | Any 2 s in touch before the signature bind, if the sender has the block then. |
| A bare top is believed. | Not if its sender had finished saving the body before it was asked. The violation is `ready_early` at the receiver, though the fault is the sender's. |
| A copy mended in the round trip | It is named if it is whole when the answer arrives. |
| Signed and never saved, with no crash | It needs a crash before the successor was saved, and in a simulated run that very signature. |
| The audit's woken voter | It keeps the rest of a start's 30 s only if it has taken no vote since that start. |

Each has a test. The first try at the bare top went by what was on the disk, and failed seed 86017953: an inventory found a block 0.9 s before its slow sync ended, and the head was true.

Seeds 86025038, 86006270, 86017953, 83017720, 83013766, 83027861, 91000692 and 91001103 pass. Of 1,000 small schedules from 93,500,000, counting wrong answers and stuck nodes, 999 passed.
Seed 93500568 breaks `publish_refused` ("11 was given, and the next is 10"), with and without these changes. It was not traced, and passes at `58d34be`, where the lab's application sends its lowest number first.
