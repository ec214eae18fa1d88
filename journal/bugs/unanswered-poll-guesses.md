# A key guessed its predecessor when no peer answered in time

**Found by** the fixer of numbers (a model), on reading the code.

## How it showed

With two versions of its last number, a node whose questions went unanswered for 5 s named the version that it had saved last. That can be the one that failed.

## Cause

The end of the wait was taken for an answer.

## Fix

Waiting ends a poll only once [most peers](poll-counts-the-failed-side.md) have answered. Until then publishes get `not_ready`.

## Test

`TestAKeyDoesNotGuessItsLinkWhileNoPeerAnswersThePoll`.

## Cost

Such a key publishes nothing until a peer answers. It could have had nothing confirmed meanwhile.
