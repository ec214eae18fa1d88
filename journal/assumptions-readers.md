# Readers: runs that look the same

Each section names two runs that need different answers, and give the node the same evidence. A model wrote them, and a second reader has yet to check them.
Trusted nodes end none: in each pair every peer is honest, and has the same to say in both runs.

## An old position after a lost branch

`AnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows`. [Old positions](old-positions.md) has the two runs. The crossing was known only to the reader and to the memory of a stream that has ended.
