# A deleted key's blocks behind a sentry gave a gap after ten minutes

**Found by** random schedules in which retention runs out (seed 6168).

## How it showed

A key was in no list, and only a validator behind a sentry kept its blocks. A stream elsewhere got a gap after ten minutes. With a plain holder it waits.

## Cause

The sentry could not fetch the block, so it stayed `unsure`, and that counts against a gap only for ten minutes.

## Fix

For a key that it does not list, a sentry shows the header that its private peer has shown.

## Test

`TestADeletedKeysBlocksBehindASentryAreNoGapHoweverLongTheSearchLasts`.

## Cost

None.
