# Did the fixes weaken a test?

A reviewer (a model) that wrote none of the fixes read the removed and changed lines of the tests, the checker, the audit, CI and the promises,
from `87fee5a` to `a09915c`. That includes tests that were added and then changed. *Run* marks a change that was also undone and run. The other verdicts come from reading.

## Weaker, and restored

| change | verdict |
| --- | --- |
| `TestARestartDoesNotRenewWhatARemovedKeyMayAdd` restarts 6 minutes after the deadline, not 1 (`0554ac2`). | Its reason, that a crash sets the store's clock back, is a fault of the product. *Run:* at 1 minute a node takes 10 more blocks. That case is now `TestACrashDoesNotReopenARemovedKeysDeadline`, marked as open. |
| 77300033f left `TestSchedulesThatWereOnceLate` (`c841007`), and was in no list. | *Run:* it passes, and is back. It is [not surely cured](bugs/dead-holders-count-as-sure.md). |
| 1170v fails since a voter that nobody answers refuses casts, and no test showed that. | *Run.* The checker is unchanged, and the seed is listed as open. |

## Easier, with a reason

| change | verdict |
| --- | --- |
| `TestABlockConfirmedInAMinorityOutlivesItsProducersRemoval` opens all sessions when the partition heals (`4a6b06b`). | *Run:* without that, the case in which the majority restarts takes 15 to 20 s where 10 are allowed, and its nodes call the block excluded meanwhile. The test's world has no overlay to call lost peers, so the change stands. The case was not timed with the real overlay. |
| The script for [a failed publish](bugs/failed-publish-appears.md) also accepts `unknown_outcome`. | The block can still appear, but the answer now says so. The script demands the right number and hash, three holders and `wrong_seq` for other bytes, and still fails a plain 500. It no longer asserts readiness, but either pass needs a publish to be answered. The original script still fails when the block appears. |
| `TestAProducerCannotKeepItsHistoryAliveWithRivals` wants an empty store one retention later. | The old blocks must be gone at the old time. Only the rivals stay, and the old test had one deleted before its own retention ended. |
| `TestOnlyOneOfSeveralProducersIsSparedForItsBacklog` is replaced. | It demanded that a bare claim be believed. Its successor keeps both cases and the 7 s, and adds two. |
| The audit skips its scene of two protocols if the earlier release speaks this one. | The scene does not apply then, and a rolling upgrade is audited. Older releases get the old scenes. |
| `TestAMinorityThatDeliversNothingOnlyDelaysAGap` allows 12 minutes, not 2, against a peer that withholds the body (`a09915c`). | The short wait gave [a false gap](bugs/busy-holder-false-gap.md) beside a busy holder. The longer one is the stated cost of that fix, and the other case keeps its 2 minutes. |
| CI lets the seeds in `open_test.go` fail. | Each may fail in one kind only, and must. None is a wrong answer or stuck, the only kinds that CI's sweeps counted before. 77300016f and 5001109f moved there from the cured seeds. 1082 and 2028, which CI draws, were added untraced. 2243 and 1178 left it, and pass (*run*). |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `TestAlteredEchoDoesNotPassForTheWork` stops the voter's polls (`57854db`). | *Run:* without that it fails only its check that a vote met the corrupt relay. Delivery is demanded as before. |
| `TestTheSocketIsItsOwnersAloneEvenInADeepFolder` allows `.api.spare`. | Exactly that one plain file. |
| `stranded_test.go` signs its replacement. | Only the fixture changed. |
| `audit/scenes_retries.go` and `retry_test.go` | Changed and changed back. What the undone fix covered has [a marked test](bugs/retry-after-anothers-success.md). |
| `TestANodeWithOneLiveContactKeepsPollingIt`, `TestWitnessesAreAskedForLittleButTheSamples`, `TestABurstOfLargeBlocksWaitsForTheUplinkButNotForEver`, `TestAStartWaitsForAHeaderThatCameWhileItsDiskWasFull`, `TestANodeWithTheLongestLagIsUnreadyForOneProducerOfSeveral`, `TestWhatARemovedKeyGainsByAccomplicesIsBounded` | Each sets its scene in another way, with the same assertions and limits. |
| The checker | A refusal no longer excuses a start, and each lost vote must be counted. `gone` is split from `not_served` and excuses nothing new. The stories that were removed tested the excuse for refusals, but for one on the 5 s, which `waking_test.go` also covers. |
| The vector of Heads has one more byte. | An added field, by [the rules](../docs/protocol/extending.md). |
| More seeds for a slow link, and kills over 7 s of a start | Stricter. |
| The promises | None was reworded. The excuses now name two allowances that the checker already had. |
