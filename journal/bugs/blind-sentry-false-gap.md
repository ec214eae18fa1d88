# A sentry that did not list a key gave its validator a false gap

**Found by** the tester of the core (a model).

## How it showed

A sentry lost its disk, and with it the members. A stream on its validator got a gap for blocks that every other node held.

## Cause

For a key that it did not list, the sentry answered the search at once with an empty list, which means "no".

## Fix

It answers `unsure` for a key that it has never listed, while a contact has the blocks (`new-sentry-never-gives-gap.md`). For one that has left its lists it searches as for its own streams, and stays unsure while peers carry more of it.

## Test

`TestASentryThatDoesNotListAKeyGivesItsValidatorNoGap`.

## Cost

Such a stream waits until a sentry lists the key.
