# No guarded key could sign under the systemd unit

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

The node was ready, and each publish failed on a read-only file system.

## Cause

The unit left only the data folder writable, and `OpenGuard` only read.

## Fix

The unit has a second state folder, and `OpenGuard` refuses a folder that it cannot write to.

## Test

`TestAGuardDoesNotOpenInAReadOnlyFolder`, which failed before. The tester's case passes. Nobody has run systemd itself.

## Cost

None.
