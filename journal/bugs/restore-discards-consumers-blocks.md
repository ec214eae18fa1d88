# A restored node discarded blocks that its consumer needed

**Found by** an independent tester, a model, on real processes.

## How it showed

`tar` copied a running node's consumers, the consumer went on and the node pruned, and `tar` then copied the heads. The backup had every block, and the restored consumer got a gap.

## Cause

Pruned blocks stay in their segment until it is empty. Since [a restart handed them over again](restart-hands-over-pruned-sibling.md), a start leaves them out, on the heads' word alone.

## Fix

They stay out only if every stored consumer has passed their number.

## Test

`TestTheBackupOfARunningNodeKeepsWhatItsCopyOfAConsumerNeeds`.

## Cost

None.
