# A node that was far behind verified votes that then expired

**Found by** the project's own tests.

## How it showed

A node whose batches took 8 s lost 4,138 of 6,000 votes. It had verified 4,097, and delivered 1,862.

## Cause

A vote entered a batch while it had 1 s left to live, however long batches took.

## Fix

While more votes wait than fit in a batch, one is passed over if it would expire within the shorter of the last two jobs.

## Test

`TestBacklog_NoVoteIsVerifiedInVain` failed without the fix. The node now verifies 3,078 and delivers 3,073.

That is the most which this test allows. Its every job takes 8 s, whatever its size, so only three full batches end while votes live. The bound of 1,008 lost votes assumed a steady 128 a second.

## Cost

If batches suddenly get faster, one batch's worth is passed over that would have been in time.
