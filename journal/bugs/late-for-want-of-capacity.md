# Late blocks and upload for which the bytes or cycles do not fit (open)

**Found by** testers and developers (models), in the simulator. Each now has a test that is expected to fail.

| case | the sum | test |
| --- | --- | --- |
| A DSL node restarts on the fast chain after 5 s. | Its link carries 60 MB in the 10 s. The votes of 12 s take 12.6, and 37.5 blocks take 1.09 times their size. So blocks of over 1.16 MB in the mean cannot fit. A trace showed the link 98% full from 0.6 s on. The chain's mean is 1 MB, and the 0.8 MB of repeated votes and 1.5 MB of surplus [measured earlier](../return-to-a-full-link.md) make the limit about 1.1. | `ANodeOnDSLThatRestartsOnTheFastChainIsInTime` |
| Producers offer more than a slow link carries. | 3 Mbit/s carry at most 0.69 of a chain of 4. The node saves 0.6. | `ASlowLinkCarriesAllThatItsNodeIsOwed` |
| A node was away for 59 minutes. | It needs five thirds of the chain's rate. 6 Mbit/s carry at most 1.38 times it. The node saves 1.3. | the same |
| Twenty nodes on a slow machine come back at once. | The same run is in time at three times the speed. I have no sum of its cycles, and tried no fix. | `NodesThatShareASlowMachineAreInTimeAfterItsRestart` |
| Sixty members relay nothing, beside 14 that do. | One copy for each of 73 receivers is 5.2 block sizes a relay, and 5.7 on the wire, where 5 are allowed. [Three fixes failed](members-that-relay-nothing.md). | `MembersThatRelayNothingDoNotRaiseTheRunsMean` |
| The only other relay corrupts a block, and four nodes are behind hard NAT. | The producer is the one honest relay. One copy for the delegate and one for each of the others is 5.5 block sizes on the wire, with no spare stripe at all. With fewer such nodes, as in 151100687f, only dropping the spare stripes of every small network would keep the mean. | `TheMeanHoldsThoughTheOnlyOtherRelayCorruptsTheBlock` |
| A node starts beside a producer that is over its rate. | That producer signs 22 blocks in 8 s, and has 20 Mbit/s. One copy takes it 14.5 s, and a start has 10, or 15 with a silent peer. The node [cannot tell them from a backlog](../marginal-schedules.md#not-fixed-commonest-first) that it must save first. [Fewer repeats](one-slow-holder.md) left 3094f [at the edge](start-beside-a-burst-3094f.md), and eight others still fail. | 72000301f in `SchedulesThatAreStillOpen` |
