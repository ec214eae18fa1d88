# Sentries that were cut off answered a poll for the network

**Found by** the tester of the last fixes to numbers (a model).

## How it showed

A validator's only live sentry had been cut off with it, or two of its three had. They named its failed block, and it built on that.

## Cause

My fix that counted a sentry's own choice also counted it as an answer. And once its silent contacts were dropped, any few that were left ended a poll.

## Fix

A sentry answers only with as many choices as confirm a block, and its own does not count against the silent.

## Test

`TestASentryThatIsCutOffDoesNotAnswerAPoll`.

## Cost

None.
