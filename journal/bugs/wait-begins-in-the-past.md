# A start's wait for silent peers began in the past

**Found by** the lab's checker, in a restart of 10,000 real nodes and in one of 10,000 simulated ones. A model traced both from their records.

## How it showed

In each run one start ended 4.4 s after its quorum, with a peer that had not answered. Such a peer has 5 s. No block was missing.

## Causes

The two equal figures were chance.

**On real nodes** the clock is read once for each batch of datagrams. The starved node got its processor in bursts, so the answer that made its quorum was handled 0.6 s after that reading, and the calls to the other peers left later still.
Of about 1,700 starts that we looked at, two more had 4.6 and 4.9 s. The record does not show a turn's bounds, so that is inferred. The test gives 4.35 s for a turn of 0.7 s.

**In the simulator** the start ended 10 ms after its last answer, so all its rows were complete. The "silent" peer had recorded an answer from it, and it was the only node of 10,000 with `drop_replay`.
The stand-in for the cipher opened any datagram whose index matched. So a stale one of another node can be the first of a session, and the record then gives all of that session to the wrong node.
With 38 stale datagrams and 425 sessions a node, one such run in 25 has that. The product was right.

## Fix

The driver reports each turn of 10 ms or more, and a wait that began in one counts from its end: `Env.Waited`, behind [`env.Wait`](../one-wait.md). That covers the waits for answers, for service, and for peers' word of a key's lost blocks.
The stand-in refuses a datagram that the session's peer has not sealed.

## Tests

`TestStart_ALongTurnTakesNothingFromASilentPeersWait`, `TestAWaitCountsFromTheEndOfALongTurn` and `TestSessions_RefuseAnotherPeersDatagrams`.

## Other options

Reading the clock again before the timers fire would find peers overdue whose answers wait unread in the socket. It would also miss a stall between that reading and the write.

## Cost

A wait on a starved machine is longer by one turn. The node keeps up to 32 KB of such turns. The simulator does not report its turns, since its record dates an answer by the turn's beginning.
