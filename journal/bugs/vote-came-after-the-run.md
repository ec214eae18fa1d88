# A restarted node lacked a vote when a short run ended

**Found by** a model, in `fast-chain-faults` at `93976ad3`: 500 nodes, seed 9301, `warmup=3s duration=14s drain=4s`. **It was no loss.** The vote came 61 ms after the run's end.

The run was repeated at that commit with drains of 4, 8 and 12 s. The first broke promise 5 again, and the others kept every promise. The second logged what node 29, on DSL, delivered:

| time, s | |
| --- | --- |
| 9.254 | The vote is cast, 1.9 s before the node's start. So it is owed. |
| 11.150 | The node starts, after 5 s away. |
| 11.4 to 15.2 | It puts off the votes from before its start, since [missed blocks go first](../../docs/protocol/votes.md#starting). |
| 15.9 on | It fetches them beside the live load. It gets 8,404 of the 2 s before its start in all. |
| 17.600 | The short run ends. |
| 17.661 | The vote is delivered. It is 8.4 s old, and peers keep it for 13 s. |
| 17.949 | The last vote from before the start is delivered. |

The checker asks that a restarted node stay up for 15 s, but takes one that is up at the end to stay for good. It was left so, since that is the stricter reading.
A run that is to judge this rule must go on until those votes have had their time: 11 s after the last restart at this rate.
