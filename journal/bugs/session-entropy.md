# Session keys did not come from the system's generator

**Found by** a code review (a model). Nothing was seen to go wrong.

## How it showed

By reading: the Noise keys and the cookie secret were drawn from the core's ChaCha8 generator.

## Cause

That generator is seeded once from `crypto/rand`, which is sound while its state stays secret. But one copy of the process's memory, as in a cloned virtual machine, gives every later key.

## Fix

A real node draws them from `crypto/rand`. The simulator keeps its seeded generator, so a seed still gives one result.

## Test

`TestSessionSecretsDoNotFollowFromTheCoresGenerator`.

## Other options, and wrong guesses

Making the core's whole generator `crypto/rand` would put it on the path of every choice of delegate.

## Cost

One read of 32 bytes for each handshake.
