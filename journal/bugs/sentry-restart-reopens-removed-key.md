# A restart of its sentries let a removed key publish again

**Found by** the tester of the core (a model).

## How it showed

A removed validator went on signing, and nothing was confirmed. Once its two sentries had restarted, those blocks were confirmed and delivered everywhere.

## Cause

The sentries kept its headers (`sentry-gap-for-excluded-block.md`). The end of its history was not stored, and a start set it to the highest kept header.

## Fix

The store keeps the end with the deadline and the ceiling. That also covers a standby, which has to keep such headers.

## Test

`TestARestartDoesNotLetInWhatAKeySignedAfterItsRemoval`.

## Cost

None.
