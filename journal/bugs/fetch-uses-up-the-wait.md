# A start's own fetch used up its wait for a holder

**Found by** a tester (a model), on real nodes, within an hour of [the change](../cheap-meetings.md) that caused it. No release has it.

## How it showed

A producer that had lost its disk fetched 900 KB over 2 Mbit/s with a queue of 3 s. It was ready as the fetch ended, with a live holder's answer still in the queue, and signed a confirmed number again.

## Cause

The 5 s for the other peers now pass beside the fetch, and the fetch can fill the link on which their answers come. We had thought of loss, which repeats outlast, and not of queues.

## Fix

The wait lasts until 1.5 s after the fetch at least, and 5 s for a peer that is heard and has not answered. If answers have queued for 0.5 s, it begins again after the fetch, as it used to.

## Test

`TestStart_AHolderThatItsOwnFetchDrownsHasItsWaitAfterwards` failed before, in both cases. The rule for queues has only the tester's script, which passed in four runs of three forms.

## Cost

With a silent peer, a start whose fetch takes over 3.5 s is up to 1.5 s longer. The figures of that page are from before this fix.
