# A test's node found its own port taken

**Found by** a developer, a model, by reading.

## How it showed

`bind: address already in use`, in 6 of 150 restarts of a node whose test process kept starting other programs. No ordinary run was seen to fail so.

## Cause

A new process holds every socket of its parent until its own program runs. Tests that start processes run beside tests that restart nodes, and beside the probe for free ports.

`TestConnectionsLeaveTheNodeItsDescriptors` also still let the kernel choose a port, and bound it later.

## Fix

A test's node waits for its port. No process starts during a probe. That test takes its port from `nodetest.Address`.

## Test

`TestAMemberWaitsForAPortThatIsHeldForAMoment`.

## Cost

None.
