# Removing a validator ended every stream on its sentry with a gap

**Found by** the tester of the core (a model).

## How it showed

The validator's node applied its removal a moment after the sentry, and signed one more block. Streams on the sentry got a gap for it.

## Cause

A sentry keeps its validators' highest headers, even beyond a closed history. Streams seek every block up to a kept header of a removed key, and the holder's answer counted as "no" (`evicted-former-false-gap.md`).

## Fix

Only the key's own node keeps such a header, since it must not sign that number again. There the holder's answer now prevents the gap.

## Test

`TestABlockSignedJustAfterItsRemovalEndsNoStream`, on a sentry and on a standby.

## Cost

None.
