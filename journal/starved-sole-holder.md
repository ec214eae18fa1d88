# A sole holder that is short of processors

In `NodesThatShareASlowMachineAreInTimeAfterItsRestart` a starting node was ready without a block that a first answer had named. Its only holder had restarted on the slow machine.
In 20 s that sent 1.2 copies to 24 askers, and refused 551 pulls as `pull_uplink_busy`, on an idle link of 100 Mbit/s. Models traced and measured all of this, in the simulator.

## The cause

The holder had a turn about once a second, and **the pacer lets a late host send 12 ms of its link in a turn.** That is 150 KB a second, and on a cable link less than a start waits for.
The server granted 120 ms of the link, so the rest went stale in the queue. Its stripes still counted as out, so they were refused until the next poll. That poll then forgot the stripes that had left, but not yet reached three contacts.

## What each change gains

Sixteen seeds, of which five have a block with one such holder. These are the seconds from the restart until half of the nodes have it. The run ends at 18 s.

| change | the five seeds | early starts |
| --- | --- | --- |
| none | never, never, never, 17.0, never | 1 |
| Stripes that did not leave are not out, and none leaves twice before each has left once. Measured with the last row's patch. | never, never, never, never, never | 0 |
| An eighth of the lag more may leave at once, while an answer for a block that has not spread waits | 13.4, 14.1, 13.2, 11.3, 11.5 | 0 |
| **both** | 13.5, 13.5, 12.7, 10.4, 10.5 | 0 |
| and [askers take from others what they have asked of a holder that refuses](alternatives/unpromised-requests.patch) | 13.5, 12.9, 12.4, 10.3, 9.4 | 0 |
| that patch alone | never, never, never, never, never | 2 |
| all three, with a sixteenth; with a quarter | 12.6, 13.7, 13.2, 11.4, 15.3; 13.6, 11.9, 12.5, 9.4, 8.8 | 0; 0 |

On 48 other seeds, two such blocks never came and two took 16.9 and 14.2 s. With the longer bursts alone they took 12.9, 10.7, 10.4 and 9.4 s. No start was early there, before or after.
The patch to the askers gains under a second, and nothing by itself, so it was left out.

Cutting the server's queue to the rate that the host sustains gave 11.7, 14.8, 10.6 and 10.7 s against 13.0, 12.5, 10.1 and 10.1, with two thirds more refusals.

## Wrong guesses

- **That the holder should finish one asker.** It would have sent the same 150 KB a second. Stripes that go to different askers reach the others within 0.3 s.
- **That the grants waited for the disk.** The backlogs of pushes and of catch-up were empty, but such answers leave as repair.
- **That the credit could be the run's own.** The first probe or refusal behind it then stood at the head of the scheduler, without credit, and ended the turn.
- **That every answer should get it.** Starved nodes then served more and caught up later: 823 late arrivals against 612, though some 190 of those are of blocks that had never come.
- The 20 fetches that fail as unserved are those of the nodes that stayed up, while the holder was down.

## What is left

The block is still late, like others in that test, since the machine's processors are full. The holder needs 4 s to find that it is the only one, and its first grants overlap.
The schedule `3094f` was ready 0.3 s late, and with the second row is 0.7 s early. Its cause, a start that fetches a greedy producer's burst, remains.
No real node was starved for this. A real event loop also sends between the reads of a long turn, so it may have suffered less.
