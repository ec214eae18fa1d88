# Notes on trusted nodes named the wrong cause, or none

**Found by** a tester of trusted nodes on real processes (a model).

## How it showed

- Publishes stayed pending with `few_trusted`, which said to start or reconnect the trusted nodes. They were up and `kept`. They ran the seventh release, had full disks, or lacked the producer in their files. Or a validator's sentry ran that release, or lacked the list.
- A file listed four validators that were behind sentries. They stayed unready with `no_quorum`, and no note said that nobody can call them.

## Cause

A node that gives no receipt sends nothing, so the producer cannot tell why, and its note assumed an outage. A node behind sentries drops the list's addresses, and so never looked at its own entry.

## Fix

`few_trusted` names every cause, and the sentries' too on a validator. A listed node behind sentries has the note `trusted_unreachable`, which says to list its sentries.

## Test

`TestAValidatorWhoseSentryLacksTheListIsToldWhereToLook` and `TestAListedValidatorBehindSentriesSaysThatNobodyCanCallIt`.

## Cost

The note is longer, and still does not say which cause it is. That would need a signed refusal.
