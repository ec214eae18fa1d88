# Any local user could reach a signer on loopback TCP

**Found by** an independent reviewer, a model, by reading `f7e2ce67`.

## How it showed

Nothing authenticates either side, so a user could get signatures past the guard, or take a judge's vacant port.

## Cause

A loopback address was taken as readily as a Unix socket.

## Fix

Only `unix:PATH` is taken, unless `trust_local_users` is set.

## Test

`TestWrongSidecarSettingsAreRefused`, which failed before.

## Other options, and wrong guesses

A shared secret protects a signer only if the user's program checks it, so the unsafe way would still need no flag.

## Cost

An upgrade step for those who use TCP. The case `thawed-signer-not-asked` uses it, and now runs with `LARKCAST_TRUST_LOCAL_USERS=true`.
