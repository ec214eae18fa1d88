# A second reading of the work on wide blocks and groups of votes

A model that wrote none of it read the changes from `6a3d2fb8` to `33a16fa2`: each changed line of an existing test, the lists of test names, and the diffs of the checker,
the simulator, the schedules and the simulated disk. Later commits were not read. [The reading before](second-reading-of-replaced-tests.md) has the rule: a replacement must be as strict.

## Loosened, and now restored

| what | what had gone | now |
| --- | --- | --- |
| `77300016f`, `77300033f` | They had to pass. In `SchedulesThatPassOnlyByTimingAreAllInTime` they could be late, and ran only with `-long`. | They must pass again, and do. It is still by their timing, so one that flips gets a mark of its own. |
| Every named schedule with votes | On no list. Half of all seeds were given nodes that read few groups or none, and so are owed fewer votes. That changed the workload of seeds that stand for old bugs. | A name with `v` has its old workload, and `vr` the new. All 15 that had to pass do. The quick ones run both ways. |
| `-wide` | Three schedules were late, and the links were raised. No row or test showed it. | A row, and `WideBlocksOnTheUsualLinksAreInTime` is expected to fail. |
| Rot | It passes over a segment that was never synced, so nothing damaged a staged body. The checker was indeed wrong to call that a loss. | `RotInAStageIsFoundOnReadAndMendedByAnotherSave`, in the store alone. |

We ran the 30 wide schedules on the usual links again. They break no promise but that of time: 9508 by 0.4 s, 9526 by 1.9 s and 9507 by 13 s.
[The reason given](header-version-3.md) was that one copy takes a home's uplink 13 s. That does not explain 23 s from when the block was in reach, and nobody has traced it.

## Weaker, and left so

| what | verdict |
| --- | --- |
| `210200f`, `2028` | Both were expected to fail, and are now among the seeds of which only some must. They may still be late and nothing else. We gave each its exact mark back, and both flipped within ten minutes of other landings, so we undid that. |
| `NoNodeIsUnreadyForABlockThatStillComesInTime` | Two seeds lost their mark by timing, and must now pass. The bug is open and no test shows it. It came once in 14,400 runs, and we did not search. |
| Two rows on overload in real runs | They name a benchmark, and no test that is expected to fail. |
| `votes.unready` | On no list. Casts refused while catching up leave the divisor of `votes.accepted`, so that share is not comparable with `977975b4`'s. The count is printed beside it, and the rule `votes_refused` is unchanged. |
| `vote_uncounted` | On no list. A reader of groups has 30 s to count a loss, where others keep 8 s. The checker's page says so. |
| `SavedBlocksMakeRoomForNewOnesWithoutADrop` | It takes 896 to 1,024 flights, since an eighth ends at once. It still allows no drop. |
| `AWholePushStaysLeanWhileRelaysLagUnlessLinksAreFull` | One case has the opposite answer, by [a decision](overload.md). It is as exact as before. |
| A spare wide body | It is kept for 20 s, not until a collection. The test demands that. |

The other replacements are as strict or stricter. The deleted test of a peer without salts needs a peer that gets no session. Every other test that `docs/known-issues.md` names exists and has a mark.
`VotersWithFullUplinksLoseNoVotesUnderHeavyLoss` failed for a time, and was not changed. Nor was any existing scenario.
The testers' scripts that count delivered votes were fitted: each node gets a reader of all votes, since one without is sent none. Their limits are the same.

## The simulator

| change | verdict |
| --- | --- |
| Link rates outlast a restart | A real node keeps them too. A simulated one has those of the moment of its crash, and a real one those of its last write, as with its peers. That flatters a little. |
| A handshake costs 150 µs, not 350 | In turn with the release, the benchmark took 780, 730 and 729 µs against 1,878, 1,772 and 1,694. That is 0.41, and the price is 0.43. Both prices are 0.4 of a side's time on these busy cores. |
| Coding and hashing | The prices are those with AVX-512, and a wide job gets three idle cores. On one busy core, a rebuild of 32 MiB with lost stripes took 130 ms, where about 87 are charged. |
| Shreds and manifests | Shreds are cheaper and manifests dearer, from a relay's profile. We did not profile again. |

So a simulated gain over `977975b4` is partly the new table. Only real runs measure the code.

## Review of the code

**One fault.** A ban promises that a forger costs one failed verification for each refill. A manifest with a false signature on its parity was verified even so, on the event loop, whenever a block of header version 3 was in flight.
In the test, 1,000 manifests after the ban cost 1,000 verifications, and now cost none: `ForgedParitySignaturesAreNotVerifiedOnceTheirSenderIsBanned`. The pull had the check already.

Nothing else was found. This is a reading by a model with the existing tests, and no audit.

| part | why it holds |
| --- | --- |
| The vector cipher | Its tests compare every length with the standard library, and flip every bit at six lengths. The tag is compared without a branch, and false text is wiped before anything reads it. The tables have room for the longest text. With `purego` the tests pass too. |
| Opening in place | A forged datagram spoils only its own bytes. Opening ahead marks no counter, so the replay window still decides in order. A digest that was worked out ahead is cleared when its room is used again. |
| Nonces | The owner takes a run's counters, and the sender seals each message once. Joined runs use the same consecutive counters in another order. A manifest or piggyback that the sender reads is not changed after it is queued. |
| The key exchange | It refuses points of low order, and is fuzzed against the standard library. |
| Midstates | A segment's result is used only if it began at the chain's own state. So the sum is the body's SHA-256 whatever is claimed, and a false claim costs one more pass. The chain that runs ahead reads only verified shreds. |
| The parity's signature | It covers 128 bits of the header's hash, the range of stripes and the root, and cannot prove a data stripe. What false parity rebuilds fails the header's root, and the node goes on with data alone. |
| Staged and pooled bodies | Only bytes that fit the root are written ahead. Each job holds its assembly, a stage ends before the last release, and memory returns only once the sender has sealed what points into it. |

One sharp edge stays. `ReadDraft` hashes a body as it reads it, so a caller that changes the bytes before it publishes gets a header with the old hash. The method's comment forbids that, and nothing checks it.
A test later showed the harm: the block was saved, and no node could confirm it. A checksum would have read 32 MiB once more before each signature. So the draft now keeps the bytes to itself, which costs nothing.
