# One lying peer raises every node's count of missed votes

**Found by** reading the census (a model), and reproduced in virtual time. The fix that was built hides real losses, so such counts are [marked as estimates](../votes-reports.md).

## How it shows

One of six nodes claims 1,000 votes of a listed key in one period. The readers of all five others get `missed` for 992. No vote is lost or repeated.

## Cause

Counts are not signed, and each node [passes on the greatest](../votes-counts.md#the-voters-own-count) that it has heard.

## Why it stays

Take two runs. In one, a voter casts votes that reach only one peer, and dies. In the other it dies without casting them, and that peer lies.
Once the peer has forgotten the votes, it sends the same bytes in both. A node that was away until then must either tell of votes that were never cast, or keep a real loss silent. We choose the first.

| option | verdict |
| --- | --- |
| [Pass on only what the node had itself](../alternatives/pass-on-no-counts.patch) | Built. Real losses went uncounted in `TestVotesThatReachedFewNodesAreCountedByAll`. And the liar can still call each node. |
| Ask a second witness | The first run has none, and keys are free, so the second has as many as it likes. |
| Keep the votes as proof | 5,000 a second of 215 bytes are 74 GB over the census's 19 hours, and a node would have to fetch and verify all that it counts. |
| Have voters sign their counts | A voter that dies signs none for its last period, and one of `f7e2ce67` none at all. Either their losses are silent, or the liar speaks of them. It would stop lies about live, upgraded voters, for a new kind of signature from every signer. That is left to try. |

## Test

`TestALyingPeerRaisesNoExactCount` holds that. `TestAFalseCensusAddsNoMoreThanTheNetworkCouldHaveCarried` holds the bound.
