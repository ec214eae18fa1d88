# A node stayed ready while the headers of old blocks were lost

**Found by** schedule 2328, once an unrelated change had moved its random draws.

## How it showed

Of two nodes, one held blocks 1 to 4, 10 and 11. Its peer's link lost a tenth of the packets, among them two answers that listed 5 to 9. The node was still ready when the peer had held those for 10 s.

## Cause

A block was overdue only once its header had come, since a peer's word alone proves nothing.

## Fix

A later header proves that the lower numbers were signed. So the first missing number below one is overdue while a peer that has long held it is still being asked. Most peers must say so, as before.

## Test

`TestANodeIsBehindWhileTheHeadersBelowItsNewestBlockAreLost`. In 2328 the node is now unready for the second in which it fetches them.

## What stays

Without any later header the node has only its peers' word, and stays ready until a header comes.
