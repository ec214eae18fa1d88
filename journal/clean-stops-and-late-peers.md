# Clean stops, late peers and late headers

Four faults in how a node reads silence. Models found and fixed them. All figures are simulated, unless they say otherwise.

## A clean scale-down halted a producer

**Problem.** Six of eleven real nodes were stopped with SIGTERM, 10 s apart. The producer's next start never ended.
The survivors had lost most of their contacts within two minutes, so each called itself *outnumbered*, and none counted as a ready peer.

**A wrong guess.** The plan was to stop counting peers that had said Bye. But those never counted: a node that shut down said nothing at all. Bye only closes an idle session.

| option | verdict |
| --- | --- |
| Drop the guess at partitions. | No. A start in a minority would be ready, and could sign a number again. |
| Send Bye at a stop. | No. It would work with the last release too. But Bye closes the session without putting the address among the lost ones, so nobody would call a node that returns with an empty disk. |
| A message of its own, Stopping, that only marks the peer. | **Taken.** The peer is then found silent, evicted and called as after a crash. Only the guess changes. |

Stopping passes the uplink's pacing, since no later turn would drain a queue, and goes three times.

The same mistake had a second form. Five of fifteen die, which outnumbers nobody. Then six stop cleanly, and the four that are left are fewer than the five.
So a contact that stops counts as left after every earlier loss: it was heard on this side. `TestCleanStopsMakeNoMajorityOfAnEarlierLoss` has that.

**Left.** Nodes of `977975b4` neither say nor read Stopping. A stopped node is still remembered for an hour, since it may be restarting. So if the *whole* smaller network restarts in that hour, it needs trusted nodes or `force-ready`.

## One holder of two peers

A running node is behind if most of the peers *that answer now* have long held a block. With two peers, one late datagram made the only holder most of them.
A lag must now hold among the current answers, and also with the last answers of the peers that are late but not yet found silent. That covers what a node tells others, too.

## A block whose ref came in time

Schedule 191001415: a starting node was ready at 43.308 s without block 9, whose header had come at 43.297 s.

The producer had come back on an old disk, and the only holder of its confirmed blocks 4 to 12 was dead. At 43.14 s its application published the same bytes again.
All nine refs reached the starting node by 43.19 s. It caught up a moment later, and then waited once more, for the blocks whose *headers* had come by then.
The header of block 9 was still queued behind the shreds of the blocks before it.

That wait now covers each block that any message had named, by ref or by header. It stays bounded, since the set is fixed when the node catches up.
A block that is first named after that moment is a live one for the node, even if it was once confirmed and lost: see [the assumptions](assumptions.md#starts).

## A dead node was waited for three times

A gap behind two sentries had taken 39 s on real processes, while a known node was down. The chain's harness gave 38.1 s in that scene, and 3.9 s with all nodes up.
One sentry first ends the search of its own stream. It then searches for its validator, and the other sentry, whose "no" is old by then, is asked again. Each of the three searches waited 10 s for the same dead node.

A search that begins within 10 s of another's gap now goes on from what that one has seen. A node that was gone then, and has not been heard since, is gone at once. A contact that has left in between is still waited for.
The scene takes 21.1 s. What is left is the one wait, and 1.5 s in each search for which contacts ask the dead node too.

To let a later asker share an earlier search's result was not built: the blocks may have reached a peer since it said no.
