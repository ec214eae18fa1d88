# A validator whose clock is 8 s off is in no commit

**Found by** an independent tester (a model), on a build whose `time.Now` was shifted. **It is open.**

## How it showed

One of four validators signed 0 of 33 blocks, and with 4 s 34 of 35. On CometBFT's own layer it signed 29 of 29.

## Cause

Votes over 5 s from a node's clock are refused, both ways. Catch-up only pulls, after a stall, so nobody fetches a vote that the quorum does not need.

## Failed attempt

A validator that was missing from a commit asked for catch-up without waiting for a stall, and put its own votes into each request.
With the test's stand-in for the clock, on two busy cores, it signed 3 of 20 blocks in a full mesh, and 1 of 20 with one peer.
A request reaches one peer, which passes no vote on, and only the next proposer's set counts. Earlier releases also refuse such a request.

A fix needs gossip of votes among peers in both directions, or a window that does not go by the voter's clock.

## Test

`TestAValidatorWithAWrongClockSignsTheCommits` is expected to fail. Its judges hold back the votes that the window would refuse, since a process has no clock to set.
