# A node panicked when a subscriber left a busy topic

**Found by** an independent tester (a model).

## How it showed

With subscribers that came and went, a node died within 20 s with `index out of range` in `appendOffers`. Any peer could cause it.

## Cause

A link's writer waited for the topic's mutex while the link ended and messages expired. Only live links are moved past expired messages, so it indexed below the shelf. It also opened pulls on the dead link, which nothing would ever fail.

## Fix

A link's goroutines take the mutex only through `onLink`, which fails once the link has ended.

The tunnel made the same mistake: a run in the uplink's queue told the host `Left` after `Closed`. It no longer does.
The streams were read for it too: the cork's timer, the meter's callback, the probe, and the ends of handshakes and dials. Each looks its state up again under the host's mutex, or touches only its own connection.

## Test

`TestAWriterThatIsLateLeavesItsEndedLinkAlone` panics without the fix, and `TestTheHostHearsNothingOfAPathAfterItsEnd` fails.

## Other options

A clamp in `appendOffers` would end the panic and leave the pulls.

## Cost

None.
