# A test dialed before both ends had the session

**Found by** a run of CI.

## How it showed

`TestADialSaysWhyItFails` got `ErrUnreachable` for its first dial, once, with `-race`. That failed a whole run of CI.

## Cause

`twoPeers` waited until the second node had a peer, and the test then dialed from the first. The caller of a handshake has its session before it sends the last message. The first node had no peer yet, so its answer was right.

## Fix

`awaitPeers` waits for both ends. Eight tests used that set-up. [`test/jitter`](../../test/jitter) was written to look for more such orders.

## Test

With 50 ms before each write to a socket, the old test failed 5 of 30 runs, and the new one none.

## Other options, and wrong guesses

Plain repetition never showed it. A scheduler with random pauses did so once in 640 runs.

## Cost

None.
