# An encoded form was published undecoded

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With `spans=true`, a part in base64 or gzip got 200, and the block was the encoded bytes.

## Cause

The check of encodings was in one reader of bodies, which forms bypass.

## Fix

One wrapper checks every route but those that decode a place, and the same check sees each part of a form.

## Test

`TestAnEncodedFormIsRefused`, which failed before.

## Other options, and wrong guesses

The first version also refused a request without a body that named an encoding. `TestPositionsResumeAStreamAndMoveAConsumer` showed that clients send those.

## Cost

Two look-ups in the header of each request and part.
