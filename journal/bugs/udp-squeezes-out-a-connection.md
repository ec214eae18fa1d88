# Full uplinks starved a node on TCP

**Found by** a tester (a model), on real nodes, also of `dfdd41a6`.

**How it showed.** Two producers offered more than eight uplinks of 20 Mbit/s carry. The node on TCP, with 100 Mbit/s down, got nine blocks in ten after 20 to 45 s. On UDP it had all within 7 s.

**Cause.** Its relays paced UDP at their whole rate, which kept their queues full, and TCP backed off. The scheduler held that connection's data, and gave its time to UDP too.
The node's estimate of its downlink fell as well, which looked like the cause. With no cuts at all it was as late.

**Fix.** While a run has waited 0.2 s for room in a connection, and for a second after, UDP is paced at 85%. In four runs, two of them without the 0.2 s, no block was late, and the slowest took 5.3 to 8.9 s. No other share was tried.
The downlink's estimate also rises again whenever half of it is used, and the uplink's probes allow for their answers' wait in those full connections.

**Test.** `TestUDPLeavesRoomForAConnectionThatStaysFull`.

**Cost.** The overloaded network carries 15.5 Mbit/s of blocks, where it carried 17. A peer on TCP that is slow, paused or hostile takes 15% off a relay's pace while data waits for it.
