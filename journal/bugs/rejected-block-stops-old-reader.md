# Rejected blocks that a node has judged before stop a reader below its base

**Found by** an independent tester (a model), on real processes.

- **How it showed:** three rejected blocks and two accepted ones had expired, and one peer kept them. A reader from before them got neither block nor gap, on a node that had judged them in that run.
- **Cause:** blocks below the base are taken in order, stepping over the rejected headers that lie ahead. These had been dropped from that list once passed, and the remembered verdict refused them without listing them again.
- **Fix:** such a refusal lists the header again while a stream waits below it.
- **Test:** `TestASecondReaderPassesExpiredBlocksThatItsNodeHasRejectedBefore`.
- **Cost:** one signature check for each.
