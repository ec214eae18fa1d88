# A node behind NAT did not dial a peer that had moved

**Found by** the random schedule 31346a, and traced by the fixer of starts (a model).

## How it showed

A node came back at a new address inside a partition, and needed the answer of a peer behind NAT for its quorum. That peer called after 12.7 s, and the node was ready 2.9 s late.

## Cause

The peer was told of the change at once. But it still had a session with that key at the old address, so it only pinged that. When many contacts fall silent together, such a session takes about 14 s to end.

## Fix

A neighbour that is named at another address, and in another run, is dialed there once its old session is suspect. Until then the node asks again each second.

## Test

`TestANodeBehindNATDialsAPeerThatHasMoved`, and the schedule.

## Other options, and wrong guesses

I first guessed that the peer had not been told, because its three closest members were beyond the partition. It had been.

Dialing without waiting for suspicion would let any referral replace a session that works.

## Cost

A few more lookups and dials while a neighbour's address is in doubt. The dials come out of the allowance for all referrals.
