# A node whose link worked only for moments stayed ready

**Found by** a tester (a model), on real processes.

## How it showed

A guard against floods closed one node's downlink for 5 s after each burst. The node was ready in every poll, while it lacked up to 27 blocks, the oldest for 80 s.

## Cause

It heard a peer every 5 s, so it was never cut off. And it acted on a suspicion only after 1.5 s, and on current answers. By then the link was closed, the peers turned silent, and their silence cleared the suspicion.

## Fix

Silence is no evidence that a node keeps up.

1. Only an answer clears a suspicion.
2. With no answer, the age of the awaited blocks decides, as it already did on a node that is short of CPU.
3. Only an answer makes the node ready again. The exception is a node with fewer than three peers that neither awaits nor suspects anything.

## Test

`TestANodeWhoseLinkFlickersIsUnreadyWhileItIsBehind` closes the link for 2 to 9 s, in eight runs (simulated).

| rules | runs that are wrongly ready |
| --- | --- |
| none | 7 |
| 1 | 5 |
| 1 and 2, and a suspicion keeps the node unready | 2 |
| all three | 0 |

## Other options, and wrong guesses

We took rule 1 to be enough, and on real processes it was: ready in 0 of 60 polls. But it always needs a second opening of the link, and block data can close an opening before any answer is through.
Letting the last answers stand during a silence, in place of rule 2, left two runs wrong: those answers came before the block was overdue.
Without rule 3 the node got ready whenever a fetch timed out in the silence, since it then awaited nothing.

## A peer that is heard but does not hear

A node whose uplink is dead turns unready within 20 s, because its peers give it up and fall silent. But a peer whose own downlink is dead gives nobody up, and its pings kept such a node in touch.
Among seven real processes it was still ready after 50 s, and lacked 69 blocks that were over 15 s old.
Leaving out the peers that the overlay marks as deaf mended that, but not a link that opens too briefly to bring any news: open for 0.1 s in every 8, its node was ready without a block that was 35 s old.
So only a peer that has lately answered a poll now keeps a running node in touch. On four such links, the oldest block that a ready node lacked fell from 35 s to 11 s (real processes, one run each).
`TestANodeThatHearsOnlyAPeerWhichCannotHearItIsCutOff` and `TestKeepalivesAloneKeepNoNodeReady` fail without that. A node whose polls all go unanswered for 13 s now needs a new quorum, whatever else it hears.

## Cost

A node that loses its link while it fetches an old block is unready before the 10 s after which it counts as cut off.
In a network of two or three, a node that is behind when its last peer dies stays unready until one is back, or `force-ready`.

After the flicker ended, the test's 2 MiB block still came at only about 28 KB a second, with or without this fix. That is not traced.
