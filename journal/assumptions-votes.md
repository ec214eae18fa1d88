# Votes: what cannot fit, and runs that look the same

A model wrote these, and a second reader has yet to check them. Trusted nodes end none: they add no bytes to a link, and in each pair of runs they have the same to say.

## Votes that do not fit

Peers keep a vote for 20 s, since 5,000 a second of 1 KB are 5.6 MB a second. A path that carries a share *s* of the votes falls behind by 1 − *s* seconds in each, so it must lose some after 20 / (1 − *s*) seconds, whatever it does. A longer retention only moves that time.

| row and test | offered | carried |
| --- | --- | --- |
| Short of CPU, `ANodeThatVerifiesFewerVotesThanAreCastLosesNone` | 300 votes a second | 128. Of 6,000, at most 128 × 39 s = 4,992 can be verified before they are 19 s old. |
| Shared links, `SharedLinksThatAreSlowerThanTheVotesLoseNone` | 1,200 × 1,112 bytes = 10.7 Mbit/s | 2 Mbit/s |
| A slow downlink, `ADownlinkThatIsSlowerThanTheVotesLosesNone` | 100 × 216 bytes = 21.6 KB/s | 11 KB/s. In use, 5,000 votes of 1 KB take 47 Mbit/s and the blocks 4, of 50. |
| A fall to a hundredth, `AFallToAHundredthLosesNoVote` | 180 ms of the old uplink, which were accepted before the fall could be seen | That is 18 s of the new one, before any control traffic or second try. |
| A start with no CPU, `ANodeThatRestartsWithHardlyAnyCPULosesNoVotes` | a poll, a want and their answers | One turn in 10 s, so the votes are 30 s old. |

That shows that some loss cannot be avoided while such a load lasts. It does not show that ours is the least: the first test loses 4,438 where 1,008 must go, and the third 1,423 of 2,000. The bursts of the second and third are short enough that a perfect protocol might just carry them.

The tests of the first, third and fifth rows fail in another way if readers are told of too few. For the others, `TestAQuietVoterThatIsCutOffCountsItsVotesAndRefusesMore` holds that votes which never left a running voter are told at other nodes.

## A voter that loses its power or disk

`VotesThatDieWithTheirVotersRecordAreCounted`. In one run a voter accepts ten votes, none leaves it, and it loses its disk. In the other it is asked for none, and loses its disk. Every node, its own next run too, has the same bytes in both, and should count ten in one and none in the other.
After a power loss the same holds, unless each cast waits for a sync. Even that could only give a count, and would put the disk in every vote's way.

What can be said is said. The next run after an unclean stop counts `votes_owed_unknown` and logs it. The caller sees its node die, and 202 meant only queued: `wait` is the answer that a peer holds the vote.
Other nodes could report `unknown` whenever any peer goes quiet, but in a large network that is always.

## A side that restarts before a partition heals

In one run the other side casts votes, and all who had them restart. In the other it casts none, and restarts. A node that heard its own side throughout has the same messages in both. One that heard nobody reports `unknown` in both.

## A replay or a new vote

`VotesSpreadAfterClocksAreSetBackPastAllFingerprintsIntoATimeWithNoFreeLap`. A node with bounded memory has forgotten which votes of some time and lap it delivered. In one run a vote of that time and lap is new, and in the other it is one of them.
Taking it repeats a vote, so the node refuses it and reports it: `TestVotesThatLookLikeReplaysAreTold`. A trusted node has forgotten as much.

## Two nodes with one key

`APeerKeepsASessionWithEachTwin`. A handshake with a known key from a new address is a second machine in one run, and the same node after a move in the other. Only time tells them apart, which is how the note `duplicate_key` comes about.
Peers [already keep up to eight such sessions](bugs/twins-shut-each-other-out.md) for votes, and any bound leaves a further twin out. So this is a bound and not a proof, and nothing more was tried. A twin that no peer answers reports `unknown`, and fails `/readyz`.
