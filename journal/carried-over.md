# What was kept of the work after `f7e2ce67`

That work failed CI in one test, `TestACallerThatWasPausedIsServedAgainAtOnce`, and never reached main. Its tree was recovered, without its commits.
So the commits that the journal names for it, such as `ad5bfa0e`, are not in this history. Its runs measured that tree, which is `67208b59` with the two patches below and the [cheaper key exchange](restart-of-a-machine.md#the-wrong-guess), which was taken later.

The work that followed was for bugs alone. We kept every change that ends a loss, a late block, a broken bound or a row of the known issues, with its tests and records.
We sorted them by their journal pages and the changelog, and did not see each of their tests fail again.

| patch in `alternatives/` | why it was left out |
| --- | --- |
| `gossipsub-settings` | It added settings to the comparison. They have since been [taken in](gossipsub.md), and the patch is gone. |
| `measure-machines` | It is a new tool, `bench/machines`. |
