# A standby behind a sentry could not replace the primary's rejected block

**Found by** random schedules of one key (seed 192), and then by the tester of signers and judges (a model).

## How it showed

Every node had rejected the block, and the primary was still up. The standby's publishes stayed pending, and its note said that too few peers had answered.

## Cause

A standby's own rejection counts once it has seen who holds the block. Behind sentries it sees nobody, and the sentry's errand never ended, since the primary claimed the block.

## Fix

A sentry sends the header that it has rejected with its objection. That counts once a later block of the standby's has been asked about widely with too few receipts.

## Test

`TestAStandbyBehindASentryReplacesABlockThatIsRejected`.

## Other options, and wrong guesses

When the random schedules showed it, I took it for a case for `force-ready`, and had the test's operator run that. That step is out again. My first fix went by the standby's own rejection, but it never sees a header that its sentry rejects.

## Cost

None.
