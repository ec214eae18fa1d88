# Open: a gap can be false if its only holder is no contact, or sends nothing for ten minutes

**Found by** the fixer of gaps (a model).

## How it showed

A node that is neither connected nor remembered keeps blocks past retention, and a reader gets a gap for them. Or a contact names the block, and sends no byte for ten minutes.

## Cause

A search asks all contacts, and no further. And a minority's veto ends, so that one liar cannot stop a stream for good.

## Fix

None. A holder that sends nothing for ten minutes looks just like a liar for those ten minutes, so any limit has this case, and no limit lets one contact stop a stream. Reaching every node would take a broadcast that any reader can start. Blocks inside the window are on all nodes, so this concerns only archives. A new stream asks again.

## Test

`TestAHolderThatIsNoContactPreventsAGap` and `TestAHolderThatSendsNothingForTenMinutesPreventsAGap` are expected to fail.
