# A test of the UDP socket sent to an address that was not yet up

**Found by** CI, which failed once in `TestAnAddressIsAnsweredFromForAsLongAsTheHostHasIt` with "nothing arrived", on IPv6 only.
With 24 copies on five cores it failed in 7 of 960 runs.

**Cause.** The fault was the test's. `ip addr add` returns before the kernel has added an IPv6 address's local route, even with `nodad`:
a work queue does that. The test sent one datagram at once, which had no route. In 4,800 runs the route was missing 52 times just after the command.

**Fix.** `addAddress` waits for the route. The datagram is still sent once, and the checks and their limits are unchanged. 9,600 runs under the same load pass.
`test/nat` is the only other place that adds IPv6 addresses, and its nodes call again.

## A second cause, which showed in those runs

`TestAClosedPortIsCountedAndCostsNoOtherDatagram` then failed in 120 of 240 runs of the whole package, and for some minutes afterwards in every run on the same cores.
My first guess was a rate limit on ICMP, but the kernel counted none limited, and 40,120 that it had failed to send.

A test with a queue of 1 kbit/s left its namespace with the queue full. The datagrams then reached a closed port, and the ICMP errors waited in the same queue.
They are charged to one kernel socket for each core, which all namespaces share. Once that was full, no namespace got ICMP errors from that core.
It takes many runs within minutes, so CI alone would not meet it.

**Fix.** `isolate` takes the interface down when the test ends, which empties the queue.
