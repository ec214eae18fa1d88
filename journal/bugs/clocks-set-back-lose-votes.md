# No votes arrived while all clocks passed through the same time again

**Found by** reading the stated limits (a model), and reproduced in virtual time.

## How it showed

Three nodes voted for a minute, and all their clocks were set back by 50 s. No later vote reached another node.

## Cause

A node forgets a vote after 20 s, and from then on refuses every vote of that time, so that a replay is never delivered twice. A new vote with the old time looked the same.

## Fix

The last three bits of a vote's time are its [lap](../../docs/protocol/votes.md#generations). A node refuses only the laps that it had, and a voter whose clock went back takes another.
A replay has its original's lap, so nothing that a voter or a peer chooses lets one in. The signed bytes are as before, and nodes of `f7e2ce67` take such votes like any others.

| option | verdict |
| --- | --- |
| Remember every ID | 144 MB an hour at 5,000 votes a second, with 8 bytes each. Any bound only moves the bug. |
| Refuse the cast | A voter cannot tell that the others' clocks went back too. If only its own was ahead, its votes do arrive. |
| Slew: keep the old offset, and close the difference slowly | Not built. A node whose wrong clock is put right would stay wrong, one that starts meanwhile has the new offset, and the signed times would be false. |
| Laps, with a voter that starts copying the others' votes | Built. It failed if the only voter restarted, so answers to polls name the lap instead. |

A first version noted a lap in the stretch of its slot. A step of 26 s reuses old slots, so that spent every lap in turn.

## Test

`TestVotesSpreadAfterAllClocksAreSetBack` and `TestTheOnlyVoterIsHeardIfItStartsAfterAllClocksAreSetBack` failed without the fix. The first also replays every vote when its time comes again.

## What is left

A time that has had all eight laps is shut as before: one that is passed a ninth time, or in which a voter of an earlier release or a hostile one voted. A peer that names false laps can bring that about too.
[Fingerprints](../votes-sought.md#clocks-that-are-set-back) have since ended that for recent times. Readers get those votes as `missed`.

## Cost

A vote's time is up to 7 microseconds ahead, and one node's votes are 8 apart. That allows 125,000 a second, five times the greatest capacity.
