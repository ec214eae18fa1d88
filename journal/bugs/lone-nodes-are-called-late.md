# Two ways in which a lone node was called too late

**Found by** random schedules, and left untraced in `SchedulesThatPassOnlyByTimingAreAllInTime`. A developer (a model) traced them by their Hellos and pings.

| seed | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 62000810a | A node with an empty disk and no bootstrap address lacked every block for 13.6 s. | It had moved, and died 0.8 s after it met its peers. A dial-back had reached it, but it had yet to claim to be reachable. Nobody kept its new address. | A node that reports a dial-back, and dies within 5 s, is a lost peer. | `ANewNodeThatDiesAfterItsFirstDialBackIsCalled` |
| 99300846f | A restarted node lacked blocks for 12 s. | The only node in its reach knew it as an acquaintance. Those are called at pauses that double, and it came back early in one of 12 s. | An address that is silent in the first round is retried like a referral: one Hello a second for eight of them, for two minutes. | `ADesertedNodeSoonFindsAKnownNodeThatStartsLate` |

**Wrong guess.** I first kept the silent addresses of a roll call as referrals. The second seed's node was in none.

**Cost.** Up to 120 more Hellos each time that a node is deserted. After those two minutes the pauses are as long as before, since anybody can name any address.
