# A start waited for a dead peer as long as anything else renewed the wait

**Found by** the random schedules 1687 and 72000134f, and traced by the fixer of starts (a model).

## How it showed

A node that lacked nothing in reach was ready 0.3 s and 2.9 s late.

## Cause

All claims share one 5 s window, and a peer's claim stood until 5 s after its session had ended. In 72000134f other blocks renewed the window for a peer that had been dead for 17 s.
In 1687 a latecomer's window was also given to two dead peers that had just had their own.

## Fix

A start gives up on a peer that has been found silent, and has sent nothing at all for 5 s, counted from the quorum at the earliest. That is the wait that it gets on an idle link. Any datagram from it makes its claims count again. Its answer does not count towards the quorum.

## Test

`TestAStartGivesUpOnAPeerThatIsSilentWhileOthersServe`, and both schedules. Their nodes are ready 2.5 s and 7.2 s sooner.

## Other options, and wrong guesses

A mute peer that is still heard keeps its claim (2028), since it may be an honest one that is losing a race for the link.

## Cost

A sole holder that has been silent for over 5 s, and returns within 5 s of the last other block, is no longer waited for. Its blocks are then fetched by the running node.
