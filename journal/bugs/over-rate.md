# An honest producer was taken for over its rate

**Found by** the testers of the record, of the core and of chains (a model).

## How it showed

`honest-producer-over-rate`, `late-backlog-over-rate`, `listed-after-start-is-throttled`: a node that met a backlog after its start had ended fetched it at the rate limit or not at all. It blamed the producer, and stayed ready.

## Cause

Room for the time before this run was given only during a start. A refusal for the rate marks the producer as greedy, and lacking a greedy producer's blocks makes no node unready.

## Fix

The room is given whenever the blocks are met. Its bound is worked out before the first block of the run, so that none is charged twice. A mark is withdrawn when the room grows. Ages can be too low, so a backlog that most peers had held for 7 s when the node met it needs no room. One source of low ages is closed: a ready node cut the age of a late block down to its own uptime, and passed that on.

## Test

`TestTheTimeThatANodeMissedCountsAfterItsStartToo`, `TestBlocksThatMostPeersHoldAreTakenWhateverAgeTheyGive`, `TestReplayedHeadersOfABacklogLeaveNoBlame`, `TestANodeThatMeetsABacklogLateKeepsItsAges`.

## Other options, and wrong guesses

Giving room for whatever most peers hold now, and not for 7 s, let a greedy key gain one block more than `TestARateLimitBindsPushedAndFetchedBlocksAlike` allows. Giving the whole two hours without regard to ages would let a greedy key fill every new node. A node that holds a block of the producer needs no ages, since its own store shows what it has missed: `TestABacklogThatAMinorityHoldsLeavesNoBlameWhateverAgeItGives`.
For a node that holds none, see [too low an age](backlog-with-too-low-an-age.md).

## Cost

A key that lies about ages can take, once in each run of a node, what it left unused before that run, up to two hours. It could do so only during a start before.
