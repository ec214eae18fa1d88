# A redirect that is withdrawn unsent is dropped

**Found by** CI, after a change to a start's wait in `catchup/tracker_wait.go` had moved a test's timing. It is open.

## How it showed

Among 66 simulated nodes with no parity and no repair, one stripe reached only two nodes, and 63 lacked its block. That was one seed of 60, and none of 60 with the mesh, fetch, votes and tracker of `9db42db7`.

## Cause

A relay queued a redirect. In the same turn an audit lowered the worth of the delegate's class from 1 to 0.27, so the stripe was withdrawn from the queue. Then two things went wrong.

1. The test's set-up hid that from the handoff, which never chose again. Its nodes now withdraw no handoff.
2. With the handoff told, the stripe was still lost. `transfer.Choose` takes any second choice for a reroute, and refuses one for a redirect unless `mayPushLate`. A relay that redirects has usually spent too much for that, though this stripe has cost it nothing yet.

## Test

`TestARedirectThatIsWithdrawnUnsentGoesToAnotherRelay` is marked as a known bug. It lowers the score of each redirect's first delegate, and 42 of 90 redirects are dropped. With parity and the pull, every block still arrives in time.

## A fix to try

Apply `mayPushLate` only once a try has left. The marked test passes with that condition taken out altogether, but the condition guards the mean upload, and the fault schedules have not been run without it.
