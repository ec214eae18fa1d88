# A voter counted its own votes as vote_never_came

What this page leaves open has since been fixed: see [votes-counts](../votes-counts.md).

**Found by** a run on real processes. One part is still open.

## How it showed

A voter counted 120 of its own votes as `vote_never_came`. The same shows with two nodes, if the voter hears nothing for over 5 s while all that it sends arrives.

## Cause

Own votes that were not seen to get out are taken off those that came, so that they do not hide the loss of others. If they did get out, a peer's total is higher by just those.

## Fix

A tally shows no loss for a slot or a period in which its sum or digest equals the node's own. On two real nodes, a voter that lacked nothing counted 106 before, and counts none now.

## Still open

A voter that also missed others' votes in that period still counts its own among them: 239 for 104 on real nodes.

## Tried in vain

Leaving unspread votes among those that came, so that the census finds what they hide. The count is then right if a census comes. If none does, as from a peer of the last release, the node counted 1 of 76 lost votes.

Not tried: to hold back the doubtful part until a census has been read, and to count it if none comes in time.

## Test

`TestAVoterThatLacksNothingCountsNoVoteThatNeverCame`, guarded by `TestUnspreadVotesHideNoLossWithoutACensus`. `TestAVoterThatMissedVotesDoesNotCountItsOwnAmongThem` is expected to fail.

## Cost

None.
