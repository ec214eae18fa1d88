# Several producers of large blocks had them accepted 40 s ahead of the network (partly open)

**Found by** a model that tried other overloads than the acceptance scripts', in the simulator and then on real processes.

## How it showed

Four of eight nodes, with 1 Gbit/s up and 50 Mbit/s down, offered blocks of 8 MB at three times what a downlink carries. On real processes 20 of the 35 accepted blocks took over 10 s, and the slowest 43 s.

## Cause

Every limit of [the window](../publish-window.md) was for one producer, and left it a block or two in the queue. The polled delay ends at 3 s, so each could push once in that time, and one that pushes under 500 KB a second never polled.
The queue settled at 8 to 10 s. A block that passed 10 s became catch-up, which waits behind live blocks until the overload ends.

## Fix

`window/jam.go`. Once most of the network reports a delay of over 2 s, each producer paces itself at an equal share of what it has seen the network carry, times 1.5 s over the delay, and at least half of a share.
A recent producer also polls while its own queue is long. Below that delay nothing changes.

Simulated, one run of 45 s each, with fast uplinks:

| nodes, producers, block, downlink, load | late of accepted, and the slowest: before | after | share of the links: before, after |
| --- | --- | --- | --- |
| 8, 4, 8 MB, 50 Mbit/s, 3 times | 17 of 33, 50 s | 0 of 25, 7.7 s | 94%, 71% |
| 8, 8, 4 MB, 50, 3 | 35 of 69, 53 s | 0 of 51, 7.8 s | 98%, 73% |
| 20, 16, 4 MB, 50, 2 | 48 of 68, 45 s | 0 of 49, 9.3 s | 97%, 70% |
| 20, 20, 1.5 MB, 50, 3 | 71 of 145, 37 s | 0 of 151, 8.7 s | 77%, 81% |
| 20, 20, 1.5 MB, 20, 2 | 56 of 70, 43 s | 1 of 53, 17 s | 93%, 71% |
| 8, 8, 1 MB, 10, 3 | 25 of 49, 51 s | 2 of 41, 15 s | 87%, 73% |
| 20, 20, 200 KB, 10, 3 | 135 of 239, 46 s | 21 of 171, 13 s | 85%, 61% |
| 6, 3, 2 MB, all downlinks fall from 200 to 20 | 5 of 124, 45 s | 7 of 126, 48 s | |

Those runs began a jam at 2.4 s. With 2.1 s, twenty others on 10 Mbit/s had 23 late blocks in place of 53, and about 470 without the fix. The real run now has none of 26 late, and 8.1 s at most.

## What failed

- **A jam from 1 s** refused a block of the surge that the window is meant to take whole.
- **Ending it as soon as the delay fell** let all waiting drafts out together, and the next queue was as long as the first.
- **Going by the majority throughout** left 34 of 51 late among eight producers. A producer need not receive its own blocks, so where producers are most of the nodes they recover while the others fall behind.

## What is left

The delay is a time that blocks have waited, so it shows only 2 to 3 s after an overload begins. Until then each producer presumes 20 Mbit/s for itself.
So what several accept in those seconds can be late: in one of five runs of the first row, by 0.1 s, and in most on 10 Mbit/s. So can what is in flight when all links suddenly fall.
Producers that begin at one instant cannot know of each other, and sixteen blocks of 4 MB need 50 Mbit/s for 11 s.
One producer alone was in time in six of seven runs, among two to six nodes. On 5 Mbit/s two blocks of 21 took 11 s.

## Test

`Jam_ALastingOneMakesNoBlockLate` with `-long`, and the window's tests `Jam_…`. `Jam_ASuddenOneMakesNoBlockLate` is expected to fail.

## Cost

A jammed network accepts about a fifth less, much of which was late. A quarter of the nodes, slow or hostile, can keep a jam up for 16 s after most have recovered. No message changes.
