# With one bootstrap node, homes that restart together take 8 to 10 s to become ready

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

They took about a second before that node began to name its newcomers to each other. By reading, it names those behind NAT too, and the roll call waits for them.
# With one bootstrap node, homes that restarted together took 8 to 10 s

**Found by** an independent tester (a model), on real processes. `f7e2ce67` usually takes under 1 s.

## Cause

The bootstrap node [named its untested callers](joiners-whose-only-peer-dies.md) in its answer to a lookup. Each start then called them in vain, and waited for them.

## Fix

Only a node that has never run asks for them, with a Find of a new order. Earlier releases read that order as a lookup.

At first every start asked, and left them out of its roll call. Schedule 1000 failed, since a start must wait for every address that it is sent.

## Test

`TestHomesThatRestartTogetherDoNotWaitForEachOther` failed before. In the tester's script, restarts now take 0.4 to 1.6 s.

## Cost

One more Find in a first start that meets only one node. Such a start may still wait 5 s, as it does anyway with `confirmations` over 1.
