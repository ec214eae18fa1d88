# A second reading of the last fixes

A model that had written none of them read the product's changes from `74a1ab71` to `2c43d056`, and the tests that they replaced.
It wrote one change itself, [the cap on drafts that wait for a rate](uploads-over-the-rate.md#beside-another-key), which nobody else has read.

## The product

Nothing was reverted. Two faults were fixed: one key's waiting uploads held the memory of another's, and a waiter slept through a reload of the limits.

| change | what was looked for |
| --- | --- |
| Drafts wait for the rate | A timer that spins, a number that stays taken, and a queue without a bound. |
| The sentries' lane | Every place that names a queue by its class. Held flows and backlogs count the new lane. |
| The pull | A target without parts in `pushed`. One that holds memory always has them. |
| Shedding above a gap | An empty or reversed range of numbers, and a shed header of the node's own key. Only a node that may not sign sheds. |
| The seal's walk | The path that the fix has opened, which asks each guide at most once for each `ListRetry`. Also the same overflow elsewhere: the other times of minus infinity are only compared, or set before they are subtracted. |
| Positions, lost blocks of a left branch, late peers, the tries of UDP, the collector's room | Read only, apart from their own tests and the record below. |

On real processes, plain and with `-race`, beside a node of `977975b4`:

| while a publish waited for the rate | result |
| --- | --- |
| Two more came with the next numbers. | They got them, in order. |
| Its client hung up, and the one behind it had `wait=1s`. | Neither was published, and the third took the next number. A retry made one block. |
| The limit was raised, or lowered. | It went at the reload, or at its old time. |
| The node was stopped, with a refused body still unfinished. | 503 `stopping`, and a clean exit within 2.1 s. |
| The node was killed (only with `-race`). | The retry made one block. |

One [record](../docs/contributing/record.md) with `-race`, trusted nodes, firewalls and an upgrade from that release passed (seed 7301, without applications).

**Seen and left.** A host that lags sends further ahead while a rare run waits, but looks for those only in the lane of ordinary repair. So a rare run for a private peer no longer gets that. It was not measured.
A key does not count as over its rate while its first draft is being saved. For that moment its waiters fill the queue for other keys' second drafts.

## Replaced tests

| test | verdict |
| --- | --- |
| `wantLost` in the delivery schedules goes by versions. | Right, but it then checked nothing if the lacked parent had never been confirmed. It now checks that parent too. |
| `takeGap` accepts a gap for a sibling that is lost everywhere. | Weaker: one such sibling excused a gap of any width. Each held number in the gap now needs its own. With both changes 500 seeds pass, with and without header switches. |
| The record's two doctorings of old nodes became one. | As strict. It reaches the same branch, and the exemptions that the two stood for are gone. |
| Four lists of open schedules became `OpenCauses`. | Stricter. No seed is missing, and each cause must fail by itself. Four seeds of refused casts now run only with `-long`, and three of them may also be late in readiness. |
| Seed 4 of the streamed blocks, and seed 2162, must pass. | Stricter. |
| `OverloadWithPausesCostsOnlyTime` had traded seed `7o` for `10o`, with no reason given. | `7o` passes, and is back beside it. |
| `brief-pause-covers-one-start`, a patch for the checker | It looks right: a node that has to start afresh needs a quorum again. But it widens an excuse, and no bug was planted to show that it hides none. It was taken in [later](changed-checks.md#changed-with-the-rule), with such cases. |

## Tests that failed by chance

Each added or changed test ran 30 times. Those with real time or goroutines ran on two cores beside two busy loops. The long ones, and lists of schedules that only gained seeds, were left out. The three simulated ones in `internal/lab/push` ran about 20 times.

| test | failures | cause and fix |
| --- | --- | --- |
| `GossipsubOnLoopbackSatisfiesTheChecker` | 4 of 460, and then 0 of 2,000 | A node listened before its router was there, and a subscription never came. It now listens afterwards. The exact race is not traced. The first guess was that the library never opens the stream again, but a delay of 300 ms there broke nothing. |
| The reader's own mark for the cap's known issue | 9 of 30, and then 0 of 60 | Three callers competed in virtual time, where goroutines still race, and the wide block sometimes won. It had landed after one run. The test now sets up one waiter and one newcomer. |
