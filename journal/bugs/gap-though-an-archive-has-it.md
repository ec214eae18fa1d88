# A stream reports a gap though a running archive has the blocks

**Found by** an independent tester (a model), on real processes.

- **How it showed:** firewalls left a line of four nodes. The reader at one end got a gap for 10 blocks that the archive at the other end held.
- **Cause:** a search went [two hops](gap-beyond-the-contacts.md), and never asked who offers an archive.
- **Fix:** a search that has brought nothing in 1.5 s looks up `larkcast.archive`, and again each minute. It dials each provider and asks it like a contact. One that has not said no counts as `unsure`, even if it cannot be reached.
  That alone failed the tester's case: in the line, no node that the reader can ask has heard of the archive. So a wide search's second hop now carries the flag `far`, and a node
  passes that on to the archives that it has sessions with. They get no flag, so it cannot loop.
- **Tests:** `TestAnArchiveThatNoContactReachesPutsOffAGap`, `TestExpiredBlocksAreFetchedFromAnArchiveThreeHopsAway`.
- **Cost:** one lookup for each such search, and a flag that earlier releases ignore. An archive that is down, or anybody who falsely offers the service, delays true gaps by ten minutes.
- **What stays:** after those ten minutes an archive out of reach is given up, as a mute holder is. One that is further off, and that no lookup finds, is missed.
