# One signal for a node that is short of CPU

**Problem.** On small machines with twenty nodes each, a slow node was taken for a failed one. Pings, pulls and reroutes then made
everybody slower: 12.6 s at 10,000 real nodes, where the release before took 4.4 s. Ten places read the timers' lateness, two defined being
starved, and three detected a pause. Each knew only its own node's lateness, so a fast node waited for a slow one no longer than for any other.
[docs/protocol/lag.md](../docs/protocol/lag.md) has today's rules. They replace those for blocks in [starved](starved.md).

All figures are simulated p95s in seconds, on [shared machines](shared-machines.md), unless marked real. *Load* is `--slowdown`:

    larklab sim larkspur.toml --nodes 400 --per-machine 20 --slow-every 4 --slowdown LOAD \
        --set warmup=6s --set duration=21s --set drain=8s --seed S

*Long* runs have `duration=30s` and `drain=20s`. *Never* means that over 5% of arrivals were missing at the end.

## What the prototype showed

It had its own model of machines, whose `--slowdown 8` is about this one's 0.95. Two seeds, at release `920cbc4`:

| switched off | p95 | changed alone | p95 |
| --- | --- | --- | --- |
| nothing | 10.4, 14.8 | a Pong counts though a retry has left | 5.9, 10.7 |
| ping retries | 5.3, 8.2 | pings wait by the peer's lag | 6.1, 9.0 |
| the pull | 7.3, 11.5 | the pull and top-up wait for silence | 6.6, 11.3 |
| rerouting of stripes | 7.6, 12.5 | less work for laggards; timeouts by lag; audits by lag | 7.5 to 15.3 each |
| any one of six other things | 8.0 to 16.6 | all together | 2.6, 2.9 |

No one cure is enough, since each amplifier can keep the collapse going alone. With all of them off and work moved off the slow machines it was 2.3 to 2.5 s.
Real, with 2,000 nodes on 100 machines, it took 2.25 s to 1.82 s. On one noisy real host at a light overload it was slower: 1.67 s against 1.39.
Taking a longer round trip for lag, in place of telling it, was 10 to 25% worse.

## The result

| run, seeds 1 to 3 | before | now |
| --- | --- | --- |
| 400 nodes at 0.95, long | 2.43, 9.08, 26.9 | 1.31, 1.32, 1.37 |
| the same at 1.02 | 29.0, 33.7, 25.4 | 1.45, 1.44, 1.49 |
| 1,500 nodes at 0.85 | 20.0 (seed 1, long) | 1.30, 1.83, 1.25 |
| 10 nodes a machine | 0.60, 0.59, 0.61 | 0.59, 0.57, 0.61 |
| idle | 0.413, 0.408, 0.434 | 0.413, 0.414, 0.431 |
| `hostile-third`, 300 nodes, at 0.95 | 27.8, never | 1.59, 1.61, 1.41 |
| the same, with the mute nodes telling no lag | | 1.82, 1.61, 1.48 |
| the same, telling the most | | 1.57, 1.42, 1.36 |

*Before* is `920cbc4` in the first three rows, and the code just before this change in the others. *Now* includes votes giving way to blocks. Without that, the short run at 0.95 took 1.33, 1.30 and 1.38 s.
On idle machines at 300 nodes, the mean p95 rose by 1.3% for `hostile-third` and 1.7% for `free-riders` (13 seeds), and by 0.2% for `dead-delegates`
and 0.6% for `bad-links` (6 seeds). Single seeds moved from −7% to +14%, so three say little.

After eight times the work for 6 s, at ten nodes a machine, the next three blocks took 1.9 to 2.3 s, 0.70 to 0.83 s, and the normal 0.55 to 0.60 s.
Before, they took 2.9 to 4.2 s, 0.74 to 1.30 s, and 0.57 to 0.65 s.

| load | p95 | upload | sends a block | datagrams a block |
| --- | --- | --- | --- | --- |
| idle | 0.41 to 0.43 | 1.40 | 384 to 398 | 2,330 |
| 1.02, long | 1.44 to 1.49 | 1.43 to 1.45 | 429 to 439 | 2,440 |
| 1.15 | 1.66 to 1.99 | 1.42 to 1.64 | 411 to 443 | 2,410 to 2,770 |
| 1.4 | 2.9 to 3.8 | 1.37 to 1.58 | 416 to 441 | 2,380 to 2,680 |
| 1.9, long | 10.5, 16.0, never | 1.38 to 1.58 | 442 to 537 | 2,480 to 2,720 |
| 1.9 with no votes, two seeds | 2.20 | 1.42 | 248 (261 idle) | 1,950 (1,920 idle) |

**Traffic does not stay within 10% of an idle network's at every load.** Up to 1.4 the measured blocks' own pushes hardly grow: in the run with an upload
of 1.64, they took 1.31 to 1.44 each. The rest is probably late work for the warm-up's blocks, which meet the load before anybody has told of it. At 1.9 the
slow machines cannot keep up with blocks and votes together. Turns take seconds, more than a lag can say, and a producer there trickles its block for so long that others pull.

## What each part gains

One part switched off at a time, at load 1.25, before votes gave way. Two seeds.

| switched off | p95 | upload | repair | sends a block |
| --- | --- | --- | --- | --- |
| nothing | 3.4, 3.0 | 1.47 | 0.000 | 533 |
| pings wait, and a late Pong counts | never, never | 1.42 | 0.050 | 684 |
| weights by promptness, and redirects | 7.0, 6.0 | 1.44 | 0.023 | 512 |
| the pull waits for silence | 6.4, 6.3 | 1.60 | 0.254 | 587 |
| timeouts by holdup | 4.9, 5.6 | 1.62 | 0.001 | 551 |
| a longer gap inside a stripe | 5.9, 3.1 | 1.49 | 0.002 | 536 |
| audits by holdup | 3.5, 3.7 | 1.56 | 0.000 | 543 |

The changes to trains were not measured alone. Trains ran at about the idle rate at every load: 2,640 in an idle run, and 2,800 to 2,950 under load.

## Choices

Two seeds unless three are shown. The choice's figures come first, and each row compares with the code of its moment. Near a collapse a difference of 15% is noise.

| choice | the alternative | numbers |
| --- | --- | --- |
| The lag rides in every datagram's envelope. | A field in six messages, as in the prototype. | Not compared. The byte fitted in the room that the envelope had, and no message can forget it. |
| Nobody is told of a rise. | A Pong to all who keep the node, when its lag has doubled: [the patch](alternatives/tell-a-rising-lag.patch). | At 1.4: never, 7.3 against never, 9.6. The first block in a spike: 6.8, 6.6 against 7.4, 6.8, and 0.5% of votes lost against 1.8%. It is hundreds of packets from the node that has least time. Neighbours hear from it with each block anyway. |
| The lag is the peak of the last 4 s. | A peak that halves every 4 s, or every 2 s. The peak of 6 s. | The third block after a spike: 0.61, 0.59 against 0.72, 0.75 with a half-life of 4 s. A half-life of 2 s recovered as fast, and took 13.0, 10.8 at 1.4. Under steady load the fading peak may be better (2.8, 2.6 against 3.4, 3.0 at 1.25, with two other changes between them). 6 s gained nothing. |
| Holdups are taken out of samples of the round trip. | Leave them in. | The third block after a spike: 0.69, 0.62 against 0.72, 0.75. Most peers are sampled once in 20 s, so an inflated estimate lasts for minutes. |
| A told lag halves in 16 s of silence. | 4 s. | No difference that two seeds show. |
| Promptness is relative to the neighbours' median, and at most 1. | Absolute, as in the prototype. | By arithmetic, a mute node that tells no lag among peers at 200 ms would draw 25 times their work. Now it draws the same. A lying third still lowers the median, and cost about 6% above. |
| The median. | The 60th percentile. | Upload 1.45 against 1.50 at 1.15, and the same p95. It leaves less margin against a third that overstates. |
| Knee at 50 ms, squared. | 20 ms. Cubed. | 2.9, 3.4 against 2.8, 2.8 at 1.25. Cubed: 2.6, 3.1 against 2.9, 3.3 at 1.4, and more reward for understating. |
| A relay that lags redirects. | It does not. | 2.8, 2.8 against 3.1, 2.9 at 1.25. |
| A push may pause for six holdups. | Three. | Repair 0.001 against 0.034 at 1.4. With a hostile third at 0.95: 1.98, 1.68 against 1.76, 1.76. |
| No top-up where processors are short. | Top up after the silence. | 2.8, 2.8 against 3.1, 3.2 at 1.25. |
| Fewer Seeks. | As many as ever. | 2.8, 2.6 against 2.8, 2.8 at 1.25. Without it, a run at 1.4 sent 105,000 Seeks for stripes that a slow producer had not sent yet. |
| A lag is at most 1 s. | 2 s. | 2.9, 3.3 against 2.7, 3.6 at 1.4, and no better at 1.9. A liar would buy twice the wait. |

## Wrong guesses

- **A late node should send more than 12 ms of link time a turn.** With 42 ms it took 3.2, 3.4 against 2.8, 2.8 at 1.25. With a tenth of the lag more,
  4.1, 3.4, 3.7 against 2.9, 3.3, 3.8 at 1.4, and the upload rose from 1.51 to 1.59. Probably what stays queued can still be withdrawn by a Done.
- **Then at least a starved producer should.** For its own stripes alone: 2.9, 3.3, 4.9 at 1.4, and no clear gain at 1.9. A starved producer still delays everybody:
  at 1.4 the slower blocks have a median of 2.2 to 2.9 s, and the others 1.3 to 1.7 s. It must send each stripe once, with a tenth of a core.
- **Advice that was raised before the lag showed keeps the upload high.** Letting it fall under lag changed nothing: 1.51 both ways.
- **A handoff's wait can be worked out afresh when it ends.** That also followed a round trip which grew because the sender's own uplink had fallen
  to a tenth, and a loud voter lost 177 of 52,780 deliveries. Now it is done only where there is lag.
  Following only the lags, and not the round trips, had starved voters refuse 10 of 985 votes. The tables above were taken before this fix.
- **Audits still come too early.** Six holdups a hop in place of three left the delegates blamed in a run at 1,176 against 1,202.

## Standing still

The chain, the overlay and the timers each had a notion of a pause. Now `Env.SetClock` notes a gap of 3 s, and the chain and the overlay both read that.
The chain used to measure between two of its ticks, so it also woke after some pauses of 2 to 3 s. It no longer does, and the promised rule is unchanged.
In 600 fault schedules, the same one failed before and after.

## On real machines

2,000 nodes on 100 two-core machines, whose speed differed between rows. Each row adds to the one above.

| code | p95 | repeated handshake packets a node | what was left |
| --- | --- | --- | --- |
| lag in the push, the pull and pings (`--join 20s`) | 8.2 | 921 | Joining filled the machines, and four never finished. |
| handshakes and questions for heads wait by lag too (`--join 30s`) | 1.82, against 9.8 at `920cbc4` | 250 | On the slowest machines a start's own work made turns of over 3 s. That counts as a sleep, which began the start again. |
| a start dials 32 at a time and reviews less often | 1.84, 1.85, 1.94 | not read | Gone in two runs of three. |

The first two rows also differ in the time to join, so the gain of the second is not known by itself. The simulator showed none of this.

The storm took 2.2 s with 78% of the votes when low priority was used whenever a node lagged (one run), and 2.2 to 3.0 s with 71 to 76% when it followed a slow block.
The simulator had promised 1.1 to 1.3 s and 93%. The machines are 97% busy either way, so the rest is the cost of votes and packets.

## Ready while behind, at twice the load

At `--slowdown 2.04`, 400 nodes, seeds 1 to 3, 20 nodes said that they were ready while they lacked blocks which most peers had held for 10 s. That is a wrong answer, whatever the load.
Finding a majority takes a poll, an alarm and a census in 3 s, and each of those waits for a processor there. Longer timeouts, which cure the rest, make this worse.

So a node that lags goes by what it knows without asking: the age of the blocks that it awaits. That left none of the 20, and the p95 as it was (28.5, 6.6, 11.5 s against 27.5, 7.3, 13.1).
The price is 23 cases of `ready_late`, since a starved node is also slow to learn that it has caught up. We did not use the age alone on an idle node: a minority that offers a header and withholds its body could then make it unready.

At 1,500 nodes and `--slowdown 1.7`, 17 such nodes were left, all on the slow machines. We guessed wrongly four times: that their peers lagged and they did not (14 left), that nobody had offered the blocks (13),
that a third of the claims would show it (13), and that the blocks had been given up as unserved (13). With the longest lag, one old block now makes a node unready, even of one producer of several. That left none,
for 94 cases of `ready_late` in place of 16. So we infer that these nodes had not yet read of the second block that they lacked. Being unready for any awaited block also left none, with 148.
