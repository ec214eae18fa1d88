# Half an answer came as a 200

**Found by** an independent tester (a model).

## How it showed

A program answered without a length and failed halfway. Its caller got 200 with half of the bytes.

## Cause

Such an answer ends with its connection, so a crash looks the same.

## Fix

An answer needs a `Content-Length` or chunks. Otherwise the caller gets `aborted`, and the node logs why. Judges and signers answer in JSON, where a cut shows.

## Test

`TestAnAnswerThatOnlyItsConnectionEndsIsNotTakenForWhole`.

## Cost

A program that sends neither must add one before its node is upgraded.
