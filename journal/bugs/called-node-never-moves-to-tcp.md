# A node without UDP stayed on it if all its peers called first

**Found by** a tester, a model, on real nodes. No release has it.

## How it showed

Three of five nodes lost UDP. One that every peer had called by TCP went on saying `udp` and `reachable`, and the healthy nodes kept the note `no_udp`, in 5 runs of 8. No block was late.

## Cause

It called its callers back with a plain dial. That tries TCP only for a bootstrap or trusted address, or once the node has some other sign that it needs TCP.

## Fix

The call back is a `seek`, which tries TCP after UDP has been silent.

## Test

`TestLostUDP_NodeThatAllHaveCalledMovesToTCP` failed in some of ten runs before, and passes 30. The tester's script passes six times.

## Cost

None.
