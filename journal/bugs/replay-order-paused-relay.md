# A paused relay put other nodes' replays out of order

**Found by** the tester of the core (a model).

## How it showed

A sentry was stopped for 8 s. From then on its validator replayed A7 to A20 and then B7 to B20, which had been published in turns.

## Cause

The relay passed on the pushes that had waited in its socket, and their receivers took them for new. [The earlier fix](replay-order-pause.md) helped only the paused node.

## Fix

A block whose senders' stamps make it a second or more older than it seemed is set back in the order, but not past its predecessor or by over a minute.

## Test

`TestAPushThatAPausedRelayPassesOnKeepsItsPlaceInTheOrder`.

## Other options, and wrong guesses

A relay could decline every push that has waited for a second. On a host that is short of CPU all relays would then decline at once.

## Cost

A hostile relay that is a small block's only sender can move it up to its predecessor in one node's replay. It could already move it the other way, by waiting.
