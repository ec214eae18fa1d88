# Unchanged lists kept a node unready

**Found by** the tester of chains (a model).

## How it showed

An application called `SetMembers` 50 times a second. A node that had caught up stayed unready for up to 19 s.

## Cause

Every call made the node wait for an exchange that began after it.

## Fix

Only a change to the lists of producers does.

## Test

`TestListsThatDoNotChangeKeepNoNodeUnready`.

## Other options, and wrong guesses

None.

## Cost

None.
