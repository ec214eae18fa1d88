# Peers without UDP put off a node's return to it

**Found by** a tester (a model), as [returns that took up to a minute](../tcp-and-topics-tried.md#what-was-run).

**Cause.** A node tried UDP with one of the peers that it had called, every 12 s. Each that had no UDP itself used up a turn.

**Fix.** Each turn has two tries: a peer that claims to be dialable, and one that does not. To skip the second kind would strand a network in which all have moved to TCP.

**Test.** `TestLostUDP_PeersWithoutItDoNotPutOffTheReturn`, in which the return took up to 36 s before.

**Cost.** Two more Hellos in 12 s.
