# Tests that restart a node failed now and then

**Found by** the developers, on a busy machine.

## How it showed

`bind: address already in use`, in whichever test restarted a node.

## Cause

A node's first port was chosen by the kernel, which gave it to another process while the node was down.

## Fix

Test networks take ports below the kernel's range, and hold the TCP port of the same number against each other.

## Test

None of its own: the race is between processes.

## Cost

None.
