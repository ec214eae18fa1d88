# A voter refused casts that two of its peers would have taken

**Found by** the random fault schedules, as 93000111v.

## How it showed

The clocks of 52 nodes of 55 were wrong. A voter whose clock was right refused 5 of 130 casts, though two peers shared its time.

## Cause

Sixteen refusals in a row stand for all peers. The voter sent 160 polls a second, but drew them by speed and nearness, so for 3 s it asked the same peers again and neither of those two.

## Fix

While a key is in doubt, a round's further polls go to the peers that have yet to refuse it. The first poll is drawn as before, so a peer that changes its answer is still found.

## Test

`TestAVoterGoesOnWhileOneSlowPeerSharesItsTime`, and the schedule.

## Other options, and wrong guesses

Waiting for every contact's refusal would let one peer of an older release, which never answers the question, keep a voter accepting votes that go nowhere.

## Cost

No more polls than before. Peers that only do not list the key cause no further polls, so there 16 still stand for all.
