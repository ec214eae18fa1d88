# A node is unready for a moment as a corrupt holder recovers

**Found by** schedule 2034, which had passed until other fixes moved its timing. **Open:** no fix has been tried.

The only holder of some old blocks corrupts them for 22 s. Within 0.4 s of its recovery the others are fetching them, and two are unready for 0.1 s.
A block that is old and has been awaited for 5.5 s counts for every peer that holds it at all, and the node had been under suspicion since its start. So the first answers made it behind. Which peers' claims tipped it was not traced.

`TestNoNodeIsUnreadyForABlockThatStillComesInTime` shows the same rule.
