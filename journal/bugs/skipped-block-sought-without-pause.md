# A skipped block was sought every ten seconds

**Found by** theft schedule 20998, as "never quiet".

**How it showed.** A node asked its peers about a sealed key 39 times in 20 s, minutes after the last fault.

**Cause.** The node had skipped the key's end, block 6, which had reached nobody. A peer's head showed a thief's block 6 inside the window, so the node sought that number again every 10 s, for a whole window.
Each search's beginning and end changes the node's head, and so ended the rests of all its peers.

**Fix.** A search for the same skipped block follows the backoff that probes already had, up to a minute.

**Cost.** A holder that appears after several searches in vain is asked up to a minute later. Readers have their own searches, and do not wait for this one.

**A wrong guess.** Each of these searches goes wide, and the contacts then take up the thief's offer and search widely in turn. That looked like a loop.
With such searches kept narrow (`alternatives/carried-search-stays-narrow.patch`), the first node went on alone, so that change was left out.

**Test.** `TestSkippedBlockIsSoughtEverMoreSeldom`: the node searched in 21 of 24 periods of 5 s, and now does in 10.
