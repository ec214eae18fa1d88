# Tried as an operator

A model ran networks by the manual, tried the remedies of the known issues, and went through the acceptance scripts that printed "wrong".
Runs began at `74a1ab71`. They are of real processes, each in a network namespace of its own, on four cores of a busy machine. Each was made once unless it says otherwise.

The usual network had eight nodes, five of them trusted, and a validator behind two sentries. Three keys published two blocks a second each, and cast 45 votes a second together.
A reader on every node resumed from its positions, and checked each block's order and hash. After each step, every confirmed block had to be at every reader, once.

## A joiner was ready without a sealed key's history

**How it showed.** A key was sealed on three trusted nodes, and a new node joined that still listed it. In one of two runs it was ready without any of the key's 250 confirmed blocks, and stayed so.
It had the note `block_excluded`. Six more joiners did not show it.

**Cause.** A node walks down a sealed history's headers from its end. Either of two things should begin that walk: a header that takes it further, or a peer's offer of a block that nothing names yet.
The second never worked. A guide's time of last asking began at minus infinity, so the time since then overflowed. That went unseen, because a joiner lists a key's newest blocks anyway.
One that has listed those before it learns of the seal does not list them again.

**A wrong guess.** The history changed its header version half way, which had nothing to do with it.

**Fix.** A new guide may be asked at once. In the simulator, a joiner whose trusted nodes answered late lacked the history at all seven delays from 20 ms to 2 s, and has it now:
`TestAJoinerGetsALongHistoryWheneverItLearnsOfTheSeal`. The tests of seals had three blocks, or told the joiner beforehand. The core's other times that begin at minus infinity are set before they are subtracted, or only compared.

On real nodes, with three trusted nodes paused for 1.5 s as each joiner started, none of nine joiners had the history before the fix, and all nine after it. The whole run from the upgrade to the scale-down then passed again.
54 simulated variants mixed a seal with an end, one without and a plain removal, sentries, new and old disks, pauses, and delays of 0.1 to 8 s. All got the history.
Two were ready before it came: they had never listed the key, and no trusted node answered within their 5 s.

## A validator under overload

**How it showed.** All links had 30 Mbit/s, and two producers published as fast as they could. In 45 s the validator's reader got 14 blocks where the others got 220, and it was unready for 35 s.
`977975b4` does the same: 14 of 200. Sentries with 60 Mbit/s up did not help (15 of 215), probably because they are then given more to relay.

**Cause.** Relaying filled the sentries' uplinks. Repair has a fifth of such a link, and a pull is cut to what can leave in 120 ms behind the pushed data. Other nodes have many sources. A validator has two.

Simulated, with three producers, these are the blocks that the validator and a sentry had saved when the load ended:

| option | validator | sentry | |
| --- | --- | --- | --- |
| as before | 14 | 180 | |
| A private peer's pulls do not count the pushed data that waits | 22 | 175 | |
| Their answers get a queue with the weight of pushed data | 24 | 169 | |
| Both | 146 | 164 | The sentry's unasked copies no longer waited for those answers, and one slow sentry brought 53 blocks where its test wants 55. |
| The first, and that weight [within the queue of repair](alternatives/private-repair-by-weight.patch) | 71 | 163 | On real nodes it was still unready for 30 s. |
| Both, and the copies wait for the answers | 154 | 156 | **Taken.** |

With four fresh seeds the validator has 153 to 161 blocks, where it had 15 to 25. On real nodes its reader got 185 of 197, 195 of 208 and 203 of 204, on three kinds of link, and it was never unready.

**Cost.** The overloaded network carries less: up to 3% in those four seeds, 13% in the seed above, and 5 to 12% on real nodes. One slow sentry brings 58 to 61 blocks of 78, where it brought 60 to 64.

**Left.** Catch-up still waits behind live blocks. So a node that has once fallen behind can stay unready while the overload lasts: one plain node was 160 s late. A validator that had fallen behind then saved about two thirds of the new blocks.
After a simulated pause of 20 s it ends with 80 of 178. [Giving its catch-up the same weight](alternatives/private-catch-up-first.patch) makes that only 96 of 179, and would put old blocks before other nodes' live ones.
A rate limit that fits the links avoids all of this: with one, the validator had 96 of 96 before the fix.

## What held

| steps | result |
| --- | --- |
| An upgrade from `977975b4` in random order, with a guarded outside signer on the validator. Then trusted nodes, header version 3, 32 MiB and votes of 30 KB, with files reloading 2 to 4.5 s apart. Twice. | No vote lost. No publish took over 2.2 s. |
| Two nodes left on the release through those settings, and upgraded late. One taken back to the release in place. | They caught up. While the validator's only sentry was old, its blocks stayed pending and some votes did not spread, with notes for both. |
| A rotation. A removal under load, a return, a retirement, a seal without an end, and its withdrawal, with and without trusted nodes. | As the manual says. |
| A seal through three of five trusted nodes, against a running thief. Twice. | It was refused within 8 s. Nodes kept one to three of its blocks. |
| Trusted lists given to the validator first, replaced whole, with a lost key, a hidden node, two, one, and only dead nodes. | Publishes waited where the manual says so, and went on. |
| All nodes restarted, by SIGTERM and by SIGKILL. Empty and restored folders, on up to five nodes at once. | Ready in under 7 s. No number was signed twice. |
| Full disks, on one node, producers, both sentries, four trusted nodes and all. | Publishing went on within 0.5 s of room being made. |
| Syncs of 0.4 s, on one to all nodes. | Publishes took up to 2 s. |
| Twelve pauses of 1 to 60 s, of one to all nodes. | Publishing went on within 2.1 s. Votes were missed after pauses of 20 s or more. |
| Seven pauses of up to 40 s at 430 small blocks a second, and again on full links. | Every block came: within 10 s of a pause, and on full links within 30 s of the load's end. The first load was the client's limit, and no overload. |
| UDP blocked at a producer, the validator, both sentries, five nodes and all. | No block or vote lost, and no publish over 2.1 s. Back on UDP within 14 s, but not within 100 s after a node's third loss. That is the rule for flood filters, which the operations page now gives. |

## The remedies

| known issue | remedy | tried |
| --- | --- | --- |
| Holders away until the seal | Name the end. | Works in 3 s, with or without trusted nodes. The folders' clocks were moved by 100 minutes. |
| A deleted key | Add it to `former`. | Works, also for a stream that is open. |
| A return that a node missed | Name the end, or list and remove the key. | Both work. |
| A small disk | Raise the limit. | Works. **The note advised to remove the key,** which was removed already. Corrected. |
| An expired sibling | A named consumer. | **Untrue on the reader's own node,** which never saved the block. One on a node that did save it keeps it. Simulated. |
| A restored first node | Trusted nodes. | **Untrue if it is the only one.** Works with three. |
| Two machines behind one name | Own names, or list both as trusted. | The first works. **The second fails while the name stays** in either list, unless both addresses are of one family. |
| Blocks held back below a checkpoint | Read them by number. | **Untrue on that node,** which answers `expired`. |
| Most nodes died; many visitors | Trusted nodes. | Ready in 5.3 and 9.5 s. `force-ready` works after the deaths too. |
| A first start that was killed | Trusted nodes. | Works. Simulated. |
| Two nodes cut off | `--trust`. | They went on confirming, but in a network of eight they know each other anyway. |
| Too few replicas | Lower `confirmations`, or add nodes. | Both confirm the pending block. |
| Bytes that are all alike | Another block, or room. | Both work. Simulated. |
| A firewall that passes only the nodes' ports | `advertise`, or `force-ready`. | **`advertise` helps only if it was set before the restart.** |

Not tried: the lineage `unknown`, header version 3 against a replaced label, and the row on CometBFT, which have tests; the guard near a half; and a reserve that another program takes.

Two more statements were untrue.

- **A scale-down.** After twelve nodes had become three or four, single restarts worked. A restart of all of them hung, and in the simulator still did after three hours. [That was known](clean-stops-and-late-peers.md), but had no row, and the changelog promised otherwise.
  We did not change it: a node that forgot those who say that they are stopping would remember nobody after a clean stop of the whole network.
- **`ends` for a rotation.** Taken from a node that lagged, it left two nodes without a confirmed block, with the note `block_excluded`. The manual now names the node to ask.

## The acceptance scripts

| script | verdict |
| --- | --- |
| `busy-application` | **Fails, as on the release.** With readers, in turn with `977975b4`: medians of 1.48, 2.09 and 1.71 s against 1.75, 1.84 and 2.25, where 1.5 is allowed. Nothing is lost. The node waits behind its program's goroutines, [as documented](../docs/operations.md#short-of-cpu). |
| `dead-carrier` | Its network never comes about, on the release either. With one bootstrap node and a reader, none of 33,520 votes is lost. |
| `torn-tails` | It acknowledges a position without a lineage, which the release refuses too. With `skip`, 36 of 36 tails are survived. |
| `name-in-another-unicode-form` | It wants the node to join or exit, and fails on the release too. The note names the cause and spells the name, [by choice](addresses-that-move.md). |
| `cut-off-stays-ready`, `removed-key-rival-never-spreads` | They cut only UDP. Both pass on the release, and now once TCP is cut too. |
| `descriptor-limit`, `per-flow-cap`, `reserved-pod-addresses-leak`, `short-lease`, `slow-bystander`, `udp-policer`, `vpn-comes-up`, `upnp-no-renewal` | All pass with a reader of votes on each node, and unchanged limits. The changelog has the step for those who watch `votes.delivered`. |
