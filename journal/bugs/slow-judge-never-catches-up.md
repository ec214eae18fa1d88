# A slow judge failed at every try

**Found by** an independent tester (a model).

## How it showed

A node whose judge took 40 ms a header, one at a time, missed 300 blocks. It was still unready after 90 s, though the judge had accepted 1,700 headers.

## Cause

A backlog always gave batches of 64. They took over 2 s, so all verdicts were thrown away and the same size was tried again. Topics did the same.

## Fix

`verdicts.Batches` sizes the calls for blocks, votes and topics. A timeout halves the batch. An answer lets it grow towards what takes 1.5 s, by at most double.
It grows at least by one, or a judge that takes 1.8 s for any batch would stay at one item for good after a pause.

## Test

`TestASlowJudgeWorksOffABacklog` (300 of 300 were left) and `TestASlowJudgeIsAskedForLessAfterATimeout` (86 of 150 came). `TestBatchesGrowAgainHoweverLongACallTakes` checks the recovery.

## Cost

A judge that never times out gets the same batches as before. After a pause it takes up to six calls to reach 64 again. A slow judge under a lasting backlog still times out now and then: by arithmetic once in 14 calls at 40 ms an item.
