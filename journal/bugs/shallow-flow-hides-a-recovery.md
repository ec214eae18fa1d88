# A downlink that had looked shallow stayed slow after it recovered

**Found by** a developer (a model), in the fault schedule 7200174f, after a change of timing. No release had it.

**How it showed.** A node's downlink was at 2.3 Mbit/s for 36 s. For 28 s afterwards it still got blocks at about that rate, so they were up to 34 s late.

**Cause.** The slow link's queue held a few datagrams, so its only peer took the path for [a shallow one](downlink-policer-with-a-small-burst.md), and paced it at the claimed downlink.
No data then came faster than the estimate, which is the sign on which the node measures again.

**Fix.** A shallow flow is paced at up to twice the claim, which is the rate of the bursts that a receiver watches for. Loss still limits it.

**Test.** `TestADownlinkThatLookedShallowIsUsedAgainWhenItRecovers`, of whose eight runs one failed.

**Cost.** A path that really is shallow may lose more before its gauge cuts. In the schedule 77300016f, a downlink that is slower than the chain dropped 5,103 datagrams in place of 4,611.

**Failed attempt.** With four times the claim it dropped 5,301, and one block was late. That schedule has little slack, since it depends on which block the node begins next.
