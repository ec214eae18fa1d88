# A silent signer hung VoteAs, and then stopped all remote signers' votes for good

**Found by** earlier testers (`signer-hangs`), and the tester of the Go API (`silent-signer`), all models.

## How it showed

With a signer whose calls never returned, `VoteAs` had not returned after 20 s. After 64 such calls every remote key got `busy`, also once the signer was back.

## Cause

The 2.5 s for a vote's signature were checked only after the signer had answered. The 64 places for waiting calls were shared by all keys, and given back only when the call returned.

## Fix

`votesigner.go`. Each key has its own 64 places. A call gives its place back, and fails with `signer_failed`, after 2.5 s. A `crypto.Signer` cannot be interrupted, so each call that never returns keeps a goroutine. To keep those few, a signer with an overdue call and no answer since is asked for one vote at a time, and its other votes are refused at once.

## Test

`TestASilentSignerFailsItsOwnVotesOnlyAndOnlyWhileItIsSilent`. The half about blocks is in [stale-drafts](stale-drafts.md).

## Other options, and wrong guesses

Giving the places back and nothing else would start up to 4,096 goroutines every 2.5 s. A hard bound on calls that never return is what the old code had, and it cannot recover.

## Cost

A signer that stays silent while the application keeps casting costs one goroutine every 2.5 s, until its calls return. After its return, votes can fail for up to 2.5 s more.
