# A start gave up on blocks that its own judge kept out

**Found by** an independent tester (a model), with the case `ready-with-judge-down-and-minority-holders`.

## How it showed

Four nodes of seven started before their judges. After 6 s they were ready without confirmed blocks that the other three had listed.

## Cause

Those that lacked the blocks made the quorum. No bytes came for 5 s, which was taken to mean that the holders did not serve. They had never been asked.

## Fix

That time does not count while an awaited block has had no verdict for a second, as it does not while the disk is in the way.

## Test

`TestAStartWaitsForItsJudgeThoughThoseThatLackTheBlockAreAQuorum`.

## Cost

Such a start lasts until the judge answers, or `force-ready`.

## Other options, and what is left

An explicit `not_yet` still ends that wait after 5 s. Otherwise a block that every node defers, and only its producer holds, would stop all starts.
