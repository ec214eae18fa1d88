# A validator whose clock was 8 s off was in no commit

**Found by** an independent tester (a model), on a build whose `time.Now` was shifted.

## How it showed

One of four validators signed 0 of 33 blocks, and with 4 s 34 of 35. On CometBFT's own layer it signed 29 of 29.

## Cause

Votes over 5 s from a node's clock are refused, both ways. Catch-up only pulls, after a stall, so nobody fetches a vote that the quorum does not need.

## Failed attempt

A validator that was missing from a commit asked for catch-up without waiting for a stall, and put its own votes into each request.
With the test's stand-in for the clock, on two busy cores, it signed 3 of 20 blocks in a full mesh, and 1 of 20 with one peer.
A request reaches one peer, which passes no vote on, and only the next proposer's set counts. Earlier releases also refuse such a request.

## Fix

With each request for their heights, a node names to its peers the validators of which the broadcast has brought nothing for two heights. They send it each vote of those that their consensus takes.
All nodes name the skewed validator, so its votes flood, and it names all others. Where all are heard, or the unheard one is down, no vote is sent.

With CometBFT's flush time of 100 ms the test, whose commits wait 150 ms, still failed in 10 runs of 10. So the flush time is now at most a tenth of `timeout_commit`, and it passed in 10 of 10.
A stream for votes alone would need no such limit. It was not built, since it doubles a node's connections, of which an origin has 16.

Four validators and three full nodes, on a build whose `time.Now` is shifted:

| case | commits signed, of 30 |
| --- | --- |
| 8 s ahead | 30 |
| 8 s ahead, on CometBFT's own layer | 30 |
| 60 s ahead, with one outbound peer each | 30 |
| 60 s behind, with two, in five runs | 27 or 28. It had waited for the genesis time, and missed the first ones as it left block sync. |
| 8 s ahead, with a validator and a full node of `f7e2ce67` | 23. A proposer of that release asks for no votes. |

## Test

`TestAValidatorWithAWrongClockSignsTheCommits` failed before. It wanted the first 20 commits that it saw, and now waits for 20 in a row, since on a busy machine any validator misses some. Its judges hold back the votes that the window would refuse, since a process has no clock to set.

## Cost

20 bytes for each unheard validator in each request for a height, and a look at each peer's set for each vote. Each vote to or from a skewed validator crosses every link of the nodes that ask for it.
A chain whose `timeout_commit` is under 1 s sends its transactions in more and smaller packets. Neither was measured.
