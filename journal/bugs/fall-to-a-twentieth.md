# A loud voter loses votes when its uplink falls to a twentieth

Later attempts, and [the fix](../votes-limits.md#a-bound-with-a-stated-depth), are in votes-limits.

**Found by** a review of the journal (a model), as lost-12.

## How it showed

A voter that casts 7 Mbit/s has its uplink fall from 10 to 0.5 Mbit/s. In 14 of 64 simulated runs over 0.1% of the (vote, node) pairs were lost, in the worst 3%. They are counted.

## Cause

A voter cannot see a fall in less than a round trip. In a traced run it then owed 267 KB, and the fallen link carries about 250 KB within the window. The credit allowed 64 KB on top of a round trip and 100 ms, though that allowance is needed only to start a burst.

## Fix

The allowance and the 100 ms no longer add up: the greater counts. On the same seeds 6 runs lose over 0.1%, the worst 2%, and the lost pairs fell from 5,391 to 2,308.

A later trace showed a second cause. The fallen link was full, but about a quarter of what it carried were second tries of votes that still waited in the modem's queue.
On a short uplink an ack is now given 750 ms more, not 250. Later acks still find real losses at once. Of 192 seeds, 8 lose over 0.1% where 21 did, the worst 0.9%, and the lost pairs fell from 6,626 to 1,526. All are counted.

## Test

`TestFallsToATwentiethLoseLittleAndCountIt` is for the second cause. The marked test has four of the seeds that still lose votes, and its earlier four are in that one.

`TestAVoterAtSpeedMayOweARoundTripAndItsMarginAndNoMore`. `TestAFallToATwentiethLosesNothing` is still expected to fail. Its four seeds passed after the change, so it now has seeds that still lose votes. One of the four, 9002, fails again after later changes. `TestMostFallsToATwentiethLoseNothing` keeps the other three.

## Other options, and wrong guesses

Sending no trains during the fall left 4 bad runs of 64, and would keep the estimate from following it. A margin of 70 ms left 6. What remains is about one round trip of votes, so only a cap on the rate of every sound link could remove it.

Also tried, on the 192 seeds: 1,250 ms more left 7 bad runs; 500 ms of slack on every uplink 7, and 750 ms 30. On 64 seeds, of which 7 were bad: a longer wait before a handoff counts as overtaken left 8, a higher gain on a standing queue 10, and fewer searches 8.
A cap of 100 KB on the votes in flight left 1, but would hold every sound link to about 5 Mbit/s at a round trip of 250 ms. In the traced runs 190 to 305 KB were without an ack before the fall, and the fallen link carries 305 KB in a whole window.

A last attempt used seeds 9001 to 9096, of which 7 were bad, with 1,647 lost pairs. Blocks are not the cause: with blocks of 1 KB, 7 were bad too.
Sending no vote that has under 300 ms left gave 8, and refusing casts as soon as acks are overdue gave 7.
Polling once a second, and answering no poll, while the uplink is short gave 3. On seeds 9201 to 9488 that left 15 of 22 bad runs, and 3,986 of 4,657 pairs.
It was dropped: it is no cure, and a peer with no other contact would take the voter for silent. Over both sets, one run in 13 is bad today.

## The tail probe is back

A seed of `TestNoMomentOfAFallLosesVotesOfTheOnlyRelayOrOfAProducer` failed once vote IDs had changed. A full modem had dropped copies of the last vote, no later handoff could overtake them, and their timeout took 1.8 s on an idle link.
The rule for that [had been deleted](../votes-loud-voter.md) as useless. Without it, 9 of 400 runs of the only relay ended with a vote missing, and 3 with over 0.1%. With it, 3 of 800 do, and none has over 0.1%.

A voter that also produces blocks of 1.5 MB had lost 0.13% in one run of 200. None of 300 fresh seeds did so before this change, and none of 700 after it, where the worst ended with 2 of 51,620 pairs missing. So we cannot show that it is the cure.

## Cost

On a short uplink, a lost handoff that no later one overtakes is sent again 500 ms later.
A burst on a fast link speeds up by at most 64 KB less in each round trip.
