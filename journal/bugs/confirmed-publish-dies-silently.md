# A confirmed publish died without a word

**Found by** a tester, a model, on real processes.

## How it showed

Its output was a pipe whose reader had gone.

## Cause

Go ends a program by SIGPIPE there, before [the message](confirmed-publish-exits-1.md).

## Fix

The command ignores that signal before it prints.

## Test

`TestAPublishWhoseReaderHasGoneNamesItsConfirmedBlock`, which failed before. The tester's case passes.

## Cost

None.
