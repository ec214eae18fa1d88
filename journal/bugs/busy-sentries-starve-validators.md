# Validators got almost no blocks behind sentries with tight uplinks

**Found by** an independent tester (a model).

**How it showed.** Four validators need 16 Mbit/s for the reference chain. Behind two sentries of 15 Mbit/s each, their streams had 1 to 6 of 20
streamed blocks after a minute, and 6 to 13 plain ones. There was no fault.

**Cause.** A sentry queued a copy of every shred for every private peer, however long its queue was. Both sentries copied about the same shreds, so the
second added little. The pulls, which do divide the work, waited behind the copies.

**Fix.** Copies leave after the answers to live pulls, and one that has waited 0.5 s is dropped (`striped/sentry.go`).

**Tests.** `TestTwoSentriesCarryTogetherWhatNeitherCouldAlone`, `TestAValidatorCatchesUpBehindTightSentries` and
`TestOneSentryThatIsTooSlowStillBringsMostBlocks`. Simulated, for plain blocks and for those built over 1.5 and 2.9 s:

| | before | after |
| --- | --- | --- |
| two sentries: arrivals over 10 s | 30 to 71 of 80 | none; p99 2.2 to 2.8 s |
| a validator that was away for 25 s: blocks of 21 | 0 to 8 | at least 19 |
| one sentry: blocks, of the 78 whose bare bytes fit | 0 to 20 | 47 to 56 |

With no copies at all, one sentry brings 47 to 55, so the copies are no longer what limits it.

That first fix left catch-up a seventeenth of the link while hints flowed without a pause, and a later change of timing took the returning validator down to 17 blocks.
So a hint is now not copied while catch-up waits in the uplink, nor to a peer that says that it is behind. With both changes, one sentry brings 44 to 52.

**Cost.** Where a sentry needs over 0.5 s for a block's copies, the rest is pulled, after the 0.25 s in which a push is taken to have ended.
