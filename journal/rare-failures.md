# Six causes behind seven rare failures

A sweep of random schedules at `04a98f3` left these. All are simulated. Each cause was in the product, and has a directed test that fails without its change.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 80005023 | `early_confirmation` | A slow disk had put a rival branch in the store, and the chain had yet to hear of it. The receipt took its links from the store and its forks from the log, so it covered a contested number. | A receipt waits until every stored predecessor is reported. |
| 80019943 | `publish_refused` | A draft waited for its peers' answers when the clock jumped. The start forgot the question, and nothing moved the draft again. | A start moves the drafts on, which refuses them. |
| 80009655 | `never_ready` | A node got ready before its first dial-back check, and lost power 2 s later. Its peer remembered it, and it did not yet count itself. | It revises its memory at the first tick at which it is dialable. |
| 80019710 | `ready_behind` | Most holders of a rival had full disks and a lower `top`. Tips were compared only at equal tops, so they did not count as holders. | A peer that is further back is compared at its own top. |
| 80007918 | `ready_behind` | For three seconds the routine polls met only peers that were dead or had been late with the block themselves. | An awaited block that is 7 s old has a panel asked. |
| 80016334, 80016353 | `seq_reused` | The only holder answered a wiped producer, and died before it could be asked for headers. It came back on an old disk. | The highest header goes ahead of the answer. |

## Options that were not built

- **Starting the 1.5 s of suspicion at the block's age.** A node could then be unready when most peers had held a block for just 7 s. The age only makes it ask.
- **Counting a node by whether it is dialable during its start.** In a remnant of a large network every node behind NAT is undecided, and would count itself.
- **Refusing to sign below a `top` that a head named.** A head is unsigned, so one liar could stop a key, or have its operator replace blocks that never were.
- **Excusing a number whose namer died at once.** The promise's excuse needs that no message named the block, and the product could do better, so the checker stands.

## What remains

The header is a datagram of its own, and goes only to the node whose own key it is. If it is lost, or the key signs on another node, a holder that dies within a round trip of
its first answer still leaves a number to be signed twice. Putting the header in Heads would close that, if the asker named its keys to every peer.
