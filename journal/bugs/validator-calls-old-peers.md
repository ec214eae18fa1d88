# A hidden validator called its earlier peers

**Found by** a tester (a model).

## How it showed

A node that had been moved behind sentries stood still for 8 s, and then sent a Hello from its new address to an earlier peer.

## Cause

Each caller had to remember that the node is hidden, and `onWake` did not.

## Fix

`Mesh.gate` stands before both of the host's ways out, and drops what is not for a sentry. It asks `Overlay.Passes`, as arriving datagrams do. The simulator fails a run in which a hidden node sends any datagram elsewhere.

## Test

`TestAHiddenNodeThatWakesCallsOnlyItsSentry`, which fails without the gate. So do 6 of the first 16 simulated schedules of `TestNoNodeFailsWhereFeaturesMeet`.

## Other options

A gate in the session layer would miss sealed messages, which the uplink sends itself, and the overlay's own calls of `SendRaw`.

## Cost

A test of a flag for each datagram, and behind sentries a search of their addresses. Not measured. Such dials still begin, and end as silent.

With the gate, the case passed 5 runs of 5 on real processes.
