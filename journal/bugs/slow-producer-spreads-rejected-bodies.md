# A producer that was slow to answer had most nodes store its rejected bodies

**Found by** the writer of [passed blocks](../passed-blocks.md) (a model): in two of three real runs on a busy machine, 10 to 12 nodes that should have passed eight rejected blocks stored one of them. It was never released.

## Cause

A replica that had been picked sought the bodies like a node that accepts them. After 1.2 s without a holder's answer it had two more nodes a second fetch them, and those did the same.
A body that has begun to arrive is finished, so each kept what it had begun.

In the chain's simulated world, 3 s without the producer's listings put bodies on 15 of 15 nodes. That this happened in the real runs is an inference: they left no logs,
and nine more on the same scene, six with the producer stopped for 3 to 7 s, left bodies on three nodes only. A stop has to fall between a pick and the first listing, which is hard to hit.

## Fix

The peer that wants a receipt is the producer, or on the way to it. So a replica passes its need on to that peer alone, until it has had no holder for 10 s. The same scene now leaves bodies on 4 nodes.

## Test

`AProducerThatIsSlowToListItsRejectedBodiesSpreadsThemNoFurther`.

## What failed

Never to recruit others for a receipt. A stand-in whose relay has no room, and whose contacts hold no body, then never got one: `StandInsGetRejectedBodiesThatTheirRelaysCannotSave`.

## Cost

Such a stand-in begins its wider search after 10 s, where it did after 1.2 s. A producer that goes on picking but lists nothing for over 10 s can still spread its bodies.
