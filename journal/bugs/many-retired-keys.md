# A network file with 50,000 retired keys took many seconds to load

**Found by** the tester of the operator's tools (a model), as a lead.

## How it showed

It took 13 s there, and 7.5 s when repeated.

## Cause

Each entry was compared with all before it.

## Fix

The keys go into a set. It now takes 1.8 s.

## Test

`TestARetiredKeyTakesNoLongerForThoseBeforeIt` compares the first entry with one after a million others, which took 500 times as long. `TestAMistakeNamesTheKeyAndTheFix` now checks that a repeated key is refused.

## Cost

None.
