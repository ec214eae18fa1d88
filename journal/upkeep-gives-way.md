# Upkeep gives way to the live block

## The problem

Among 10,000 real nodes, the block after a mass restart or a heal took 3 s at the nodes that the fault had not touched. Calm blocks took 1.4 s.

We expected the returning nodes to be the load. [Profiles of 2,000 real nodes](speed-at-scale.md) showed that the *others* took twice as much extra CPU over 8 s, and in no one function.
So we counted sends by type and second, in the simulator. A packet costs a machine about 0.1 ms, with its tunnel.

| sends of a node in a second | all | the largest parts |
| --- | --- | --- |
| calm, between blocks | 20 | |
| calm, with a block | 155 | stripes 70, Done 27 |
| the first two seconds after a fifth return | 352, 203 | Ping and Pong 145, 102; handshakes 94, 16; Digest and Heads 44, 23 |
| each of three seconds after a heal | 240 | Ping and Pong 70, Digest and Heads 50, and 1 MB of missed blocks |

A machine shares its processors evenly among threads, and no process may raise its own priority. When all 80 nodes of eight cores have work, a producer gets a tenth of a core, and its save of 10 ms takes 0.1 s or more.
So nothing that one node does can hurry a block. All of them have to stop the other work at once, and they can: blocks come in a rhythm that each node knows.

## Options

Simulated: `mass-faults` shortened, 20 nodes on two cores at `--slowdown 1.5 --library-verifier`, behind shared links. Calm blocks have a p95 of 1.0 to 1.1 s. Each figure is one run's p95 at the untouched nodes, in seconds.

| what pauses | nodes | after the restart | after the heal |
| --- | --- | --- | --- |
| Nothing | 500 | 2.30 | 2.78 |
| Missed blocks alone, while a push arrives | 500 | 2.39 | 2.77 |
| Every periodic timer and all recovery of votes, also before the next block | 500 | 1.73 | 2.13 |
| Nothing; and on a second seed | 300 | 1.84; 1.63 | 2.33; 1.96 |
| Every periodic timer, as above | 300 | 1.52 | 1.72 |
| The same, with a tail of 0.3 s and a rhythm that outlasts missed blocks | 300 | 1.45 | 1.59 |
| Pings, searches, blocks that were heard of late, and votes from before a start or over 8 s old; and on the second seed | 300 | 1.62; 1.50 | 2.14; 1.76 |
| **The same with all blocks over 2 s old, and all votes past the window (kept)** | 300 | **1.45** | **1.79** |
| That, with 8 first Seeks in place of 72 for a missed block | 300 | 1.45 | 2.24 |
| That too, with the chain's alarms and hints paused | 300 | 1.42 | 1.70 |

Pausing only the bytes gains nothing, since the packets fill the machines without them. One seed moves a figure by 0.3 s, so the last two rows show no gain. On [real machines](speed-at-scale.md#the-second-question-written-before-the-run) the pause took the block after a heal from 1.10 to 0.78 s, and did nothing for the one after a restart.

Pausing every timer is a little faster, and we did not take it. It delays the polls by which a node learns that it is behind, and a start's dials while its wait for answers runs on. Both decide whether "ready" is true.
The code is in `alternatives/pause-all-timers.patch` and `pause-seeks-and-polls.patch`.

## Cost

Only under lag. On the first seed the median returning node had its missed blocks after 4.2 s in place of 3.6, and was ready after 5.9 s in place of 4.9. The last had its blocks after 7.3 s in place of 5.6.
A dead contact is found up to 1.8 s later. Most neighbours can make a node pause by claiming a lag, for two thirds of the time at most.

## A node with few turns

Pulls may run 4 ms ahead of their pace. A node that gets a turn every 200 ms then asks for a fiftieth of its link. It may now run ahead by half of its lag.
Simulated with 500 nodes, of which two slow machines restart, the median returning node had its blocks after 5.1 and 4.0 s, from 6.6 and 6.0. The untouched nodes' worst p95 was 1.55 and 1.31 s, from 1.56 and 1.40.
The downlinks' queues dropped 0 and 263 datagrams, from none. In that scenario the pause itself gained little: 1.70 s without it, on the first seed.

## Tests

`TestUpkeepPausesDuringABlockAndWhenTheNextIsDue` and its neighbours, `TestMissedBlocksWaitForTheLiveOneWhereProcessorsAreShort`, `TestANodeThatLagsAsksInOneTurnForTheTimeUntilItsNext`, `TestANodeThatLagsSendsNoPingsWhileABlockIsDue`, `TestVotesFromBeforeTheStartWaitForALiveBlockWhereProcessorsAreShort`.
