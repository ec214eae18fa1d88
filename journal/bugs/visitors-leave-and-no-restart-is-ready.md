# After visitors leave, no restarted node becomes ready

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

Six strangers joined five nodes for 15 s, and stopped cleanly. A node that then restarted stayed at `no_quorum`. `f7e2ce67` holds.

The [rule against a cut-off minority](cut-off-minority-makes-a-node-ready.md) counts every dialable peer, however brief. It stays, since the bug that it ends is a wrong answer, and this one a wait with a remedy.

`TestVisitorsThatHaveLeftKeepNoRestartUnready` is expected to fail.
