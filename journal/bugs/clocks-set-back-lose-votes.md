# No votes arrive while all clocks pass through the same time again

**Found by** reading the stated limits (a model), and reproduced in virtual time. **Open:** no fix was built.

Three nodes voted for a minute, and all their clocks were set back by 50 s. No later vote reached another node.

A node forgets a vote after 20 s, and from then on refuses every vote of that time, so that a replay is never delivered twice. A new vote with the old time looks the same.

| option | verdict |
| --- | --- |
| Remember every ID | 144 MB an hour at 5,000 votes a second, with 8 bytes each. Any bound only moves the bug. |
| Refuse the cast | A voter cannot tell that the others' clocks went back too. If only its own was ahead, its votes do arrive. |
| Slew: keep the old offset, and close the difference slowly | Left to try. A node that starts meanwhile has the new offset, so two would have to be accepted at once. |

`TestVotesSpreadAfterAllClocksAreSetBack` is expected to fail.
