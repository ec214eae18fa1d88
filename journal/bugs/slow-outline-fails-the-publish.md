# A signer that was slow on an outline failed the next publish

**Found by** an independent tester (a model).

## How it showed

A signer took one message at a time, and 15 s for an outline. The next plain publish failed after 10 s.

## Cause

A request to a signer cannot be taken back, and the header waited behind it.

## Fix

Signers that are called get hints and outlines only with `sign_hints`. A guarded key in memory still gets them.

## Test

`TestAnOutsideSignerGetsNothingThatAHeaderCouldWaitBehind`. Three tests of signers that refuse or ignore those messages now set `SignHints`.

## Cost

Such keys have no head start until the setting is made.

## Other options, and what is left

Asking for the header first, or giving up on a signer after one late outline, still holds up one publish. Not built.
