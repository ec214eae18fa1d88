# A start did not wait for a node whose address it lacked

**Found by** the first sweep of random schedules with moved addresses and unresolved names (a model).

## How it showed

In 7 of 150 schedules a node started while a bootstrap name did not resolve. It was ready under 5 s after its quorum, with no answer from that node. The promise gives the others 5 s.

## Cause

A start ended early once the roll call had reached every address. A name that does not resolve has none. The same mistake was found nearby, by reading:
a remembered address that another node has taken counted as reached, and a name that resolved during the wait was not added to the roll call.

## Fix

A start ends before its 5 s only if every name has resolved and every remembered key has been met. A new bootstrap address joins an open roll call. A later sweep (35018a) showed the mistake once more, for a node that a peer had named: only its own key now strikes it off the roll.

## Test

`TestAStartWaitsForANodeThatItHasNoAddressOf`, `TestACrawlTakesABootstrapAddressThatComesLate` and `TestSchedulesWithMovedAddressesAndUnresolvedNames`. Shown in virtual time only.

## Cost

A start takes 5 s while a bootstrap name does not resolve, as it does for a silent address. So it does for an hour after a peer was replaced by one with a new key.
