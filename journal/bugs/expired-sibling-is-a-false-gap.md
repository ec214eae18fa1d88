# An expired sibling was a gap, though an archive had it

**Found by** a tester (a model), on real nodes.

## How it showed

A consumer's node was down past the retention while a number that it held was replaced. Its stream gave a `gap` within 2 s, at each resume. An offered archive had the replacement, and was a contact's contact.

## Cause

A version of a number that is held leaves no hole, and had a lesser search of its own. That asked only contacts, and took a peer's silence for a no, even if all were silent. A [damaged version](damaged-version-is-skipped.md) had the same search.

## Fix

The version is sought by the search for holes, with the hash in its Lists. Contacts and sentries carry those as they do any other. So one piece of code decides every gap.

Three things differ from a hole, so that no stream waits for good. A version beyond the end of a key that has left is no offer, and nor is a header without a body. A key that is in no list has its gap at once.

A node behind sentries sets `wide` without `search`. A sentry of `dfdd41a6` keeps one search for each producer and private peer, and two with different nonces would have begun each other again without end.

A second tester (a model) had the same false gap for a damaged version, after 2 s without a link, and a read by hash that said *not found*. Such a read is now *unavailable* while most peers leave its search unanswered (`TestReadByHash_SilenceIsNoAnswer`, which failed before).

## Test

`TestVersionGap_AFarArchiveSuppliesTheSibling` and `TestVersionGap_SilenceIsNoAnswer` failed before. The other `TestVersionGap` tests cover a sentry, a holder that sends nothing and a sealed key. The tester's script passes.

## Cost

Such a gap takes as long as that of a hole, so up to ten minutes while an offered archive is out of reach. A node with no peers gives none.
A node that carries the search fetches the version, whatever its validation callback says, within the cap on versions.
No message is new. A node of `dfdd41a6` answers such a List, but carries it no further if it holds the number.
