# A quiet voter whose link failed accepted votes, and nothing counted them

**Found by** the stress tester (a model).

## How it showed

In a network of one neighbourhood, a voter at 50 votes a second lost its uplink for 9 s. Every cast got 202, 186 votes reached nobody, and no counter or note showed it.

## Cause

Such votes went to the members with no ack. The outbox took them for acked at once, and let go of them after 0.5 s. It also let go of votes uncounted when the table was empty, when a search was put off for too long, and it kept for good those whose parcel got no verdict.

## Fix

A vote leaves the outbox when a peer has shown that it has it, or is counted when its window ends, wherever it is. One member is asked for an ack. Casts wait, and are then refused, once no peer has answered for 1.5 s.

## Test

`TestAQuietVoterThatIsCutOffCountsItsVotesAndRefusesMore`, and the case `cut-voter-uncounted`.

Two older tests set their scene with casts that are now refused, and check what they did before. `TestANodeWithOneLiveContactKeepsPollingIt` hands its holder the votes. `TestWitnessesAreAskedForLittleButTheSamples` earns its credit first.

## Other options, and wrong guesses

Credit alone cannot stop a quiet voter: it never has 64 KB without an ack.

The first fix asked for the ack at once. That member then had the vote ahead of the push, starved nodes fetched it twice, and `TestStarvedNodesDoNotCollapse` failed. Under a tick the crew's echo is now the receipt.

## Cost

A quiet voter in a small network sends one more copy of each vote, and gets an ack. A voter that no peer answers refuses casts. A burst has no credit from votes that nobody acked.
