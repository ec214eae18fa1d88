# A claimed downlink of 1 kbit/s kept a block in flight for hours

**Found by** a reviewer of the code (a model).

## How it showed

If most relays of a cell claimed 1 kbit/s, the sender kept a block of 1.5 MB and its shreds for three and a half hours, or until newer blocks pushed it out.

## Cause

An audit waits until the stripe could have passed the median claimed downlink, and the flight lives until its last audit. Nothing bounded that wait.

## Fix

A stripe that would take over 20 s is not audited. That is the limit at which the last hop stops pacing and leaves a member to pull.

## Test

`TestRelaysThatClaimATinyDownlinkDoNotKeepAFlightForLong`.

## Other options, and wrong guesses

Auditing such a stripe at 20 s would blame honest delegates for stripes that they are right not to push.

## Cost

None.
