# Summaries hid late votes, and kept an old seal

**Found by** a tester (a model), on real nodes, within half an hour of the change. `dfdd41a6` has no [summaries](../trusted-summaries.md).

## How it showed

1. A node's contacts had no votes. Sparse votes reached its trusted node 2.2 s late, and the node lost 4 and 5 of 10. It reported them.
2. A trusted node that had started once with an old list kept that list's seal, and answered 403 for confirmed blocks.

## Cause

1. A slot that had agreed with one summary was not compared with later ones.
2. Lifting such a seal needs answers that were asked for after the node's lists changed. A listed node gets those only from its routine questions, which summaries put off for good.

## Fix

Each summary is compared from its first slot. A summary of keys stands in for a question only once one has been answered since the lists changed.

## Test

`TestSummaries_ALateVoteInASlotThatHadAgreedIsPolledFor` and `TestSummaries_AListedNodeStillLiftsAnOldListsSeal` failed before.

## Cost

One signed answer from each kept node after each change of the lists. No format changes.

## Later votes

Another tester (a model) saw in the code that a summary reached back only 6 s. A vote that came to the trusted node at the end of its 5 s window, just after a summary, was too old for the next one, and caused no poll.
The span is now the window and the time between summaries, 8 s. The test's case of 4.8 s failed before. A summary has 16 more slots, which is up to about 100 bytes.

Real runs do not show that this lost votes. With votes 4 s late, a node lacked 1 and 5 of 10, and reported them. But with a trusted node of `dfdd41a6`, which is polled, it lacked 0 and 2, so the tester withdrew the find.
A vote whose window has passed by the time of the poll is reported, and as a rule not fetched.
