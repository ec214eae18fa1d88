# A key that was retired too early lost its last blocks, without trusted nodes

**Found by** a model. It was a known issue, and was mended earlier for networks with trusted nodes.

**How it showed.** The operator read the key's end on a node that lagged. Every running node held two later, confirmed blocks. A new node became ready without them.

**Cause.** Without trusted nodes nothing could raise a named end.

**Fix.** While a retired key is open, a node takes its blocks as far as most of its contacts hold them, if those have removed the key too. Behind sentries one sentry is enough. A seal ends that, by a list or by time.

**Cost.** Whoever has most of a node's contacts, or its sentry, can extend an unsealed retired key there for 90 minutes. One peer could already add siblings in that time. No format changes.

**Test.** `TestRetiredTooEarlyWithoutTrustedNodes` was marked. It now has a node that was cut off too. `TestRetiredKeyIsNotExtendedByHalfOfTheContacts` holds the other side.
`TestNoGapGoesBeyondARetiredEnd` needed a node that holds a history only up to its end, and got one by this bug. It now cuts that node off, and checks the same.

## What is left

Blocks that only a minority holds stay out (`TestRetiredTooEarlyBesideAMinority`). In that test and in the one of the other side, four nodes of nine hold one block above the end and have removed the key. One block is confirmed and the other forged, and no header says when it was signed.

A tester (a model) found that a node which returns after all later blocks have expired gives no gap (`expired-blocks-beyond-a-retired-end-give-no-gap`, `TestRetiredTooEarlyGivesAGapForExpiredBlocks`), as on `dfdd41a6`.
Only held blocks count beyond an end. To count pruned ones was not tried: `TestNoGapGoesBeyondARetiredEnd` demands the opposite of a new node, so that rule has to be decided first.
