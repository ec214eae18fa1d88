# A reader of one group was slow for other groups' votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

A reader of a quiet group stalled for 20 s beside a loud one. It was at most 1,010 votes behind, and lost 460 as `slow_reader`.

## Cause

All streams shared one backlog, measured in the votes of all groups.

## Fix

A stream of some groups keeps a copy of each of its votes that the feed evicts, up to a backlog of its own groups.

## Test

`TestASlowReaderOfAGroupIsToldExactlyWhatItMissedOfThatGroup` expected the early loss. It now expects none at 32,768 votes of the group, and an exact count beyond.

## Cost

Each stalled stream of other groups can hold its own backlog: up to about 40 MB.
