# Header version 3 by default

Decided and built by models.

## The problem

With the defaults, a listed key could hide a confirmed block behind a short hash, and a reader could get a label that had been corrected. [Version 3](header-version-3.md) ends both, and was off because the release before could not read it. `dfdd41a6` can.

| option | |
| --- | --- |
| Leave it a setting. | Two wrong answers stay behind a default. |
| Refuse new headers of version 2 as well. | That would also stop a hostile key that signs version 2. But the upgrade, the way back and older signers need them. |
| **Default to 3, and take both** (chosen) | A network pins 2 until its last node has upgraded, so that all nodes switch together. |

## The faults of switching came first

- [A retry asked for another header](bugs/retry-asks-for-another-header.md): fixed.
- [A hole among blocks that were signed again](bugs/hole-among-resigned-blocks.md): three in five are fixed, and the rest look just like a fork.
- [While a network is back on version 2](bugs/switch-back-to-version-2-shows-a-fork.md), a real fork below a hole waits for the hole. That stays. A child of version 2 has too little of its parent's lineage to give a salted name.
  Naming such an anchor by its short lineage does not help: a position does not say which kind a name is, so a name that does not fit still proves nothing. It takes a new format of positions, which `dfdd41a6` would refuse.

## On real processes

Six nodes of `dfdd41a6` ran with two keys behind outside signers that sign one exact header for each number, one with `sign_hints`. Both published blocks of 100 bytes to 1.5 MB all the time, and a reader moved to a random node twice a second.

The network was pinned, upgraded node by node, unpinned, pinned again and taken back with its folders in place. Then it was upgraded and taken back once more with no pin. Each producer was stopped by SIGKILL while its signer answered, at each of its restarts.

In all four runs no key stopped up to the last step. In three the last step passed too: every node replayed each confirmed block once, and the reader had no other event.
In the fourth, the key with `sign_hints` stopped with `signer_failed` after it was killed in a signature of version 3, and came back on `dfdd41a6` with no pin. That release [asks with one parity root only](bugs/retry-asks-for-another-header.md), which fits, though the run was not traced.
So the way back begins with the pin too.

## Cost

Lineages grow by 11 characters, and a header by 20 bytes. A store takes format 3 with its first such block. Scenarios now run in version 3 too.
The random schedules still begin in version 2 unless they are drawn with `-headers`, so that each seed keeps its run.

`TestAProducerWhoseOnlyPeerIsSlowIsNotThrottled` keeps version 2 likewise. It passes only in runs in which the window of receipts stays open, and with its one slow peer that is luck:
on `dfdd41a6`, blocks are held back for seconds with two of six seeds in version 2, and with three in version 3. In the four runs that were traced the window held them, and the uplink's rate was right.
With the later fixes, blocks are held back with seeds 6 and 9 of twelve in version 2, and with 1, 6 and 9 in version 3. Those runs were not traced. `TestAProducerWhoseOnlyPeerIsSlowIsNeverHeldBack` runs the twelve, and is marked as a known bug.

Version 2 is also kept by `TestNoNodeBecomesReadyAmongTheFirst50Of101`, which says itself that it rests on a lucky sample. In version 3 it draws another, and shows the known issue of a side that is just under half. It now [does so in version 2 too](bugs/ready-on-one-side-of-a-partition.md#the-first-50-of-101).
