# A node with a wrong clock dropped every vote, and told no reader

**Found by** a developer (a model), who read each way in which a vote is dropped.

**How it showed.** In the simulator, a node whose clock was an hour off counted 100 votes as `drop_vote_outside_window`. Its streams had no `missed`.

**Cause.** Readers were told only of votes whose time lay within the node's run, by its own clock.

**Fix.** They are told of every dropped vote of a listed voter. One from the 20 s before the start is still told only to streams of the whole window.

**Test.** `TestReadersAreToldOfTheVotesThatAWrongClockDrops` failed without the fix.

**Cost.** Such votes are not verified, so a peer can raise the count, as it can with false tallies. A voter whose own clock is wrong raises it at the peers that it tries.
