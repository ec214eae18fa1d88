# A node is unready for a block that still comes in time

**Found by** the random schedules 25000170s and 151101475f. **Open:** no fix was built.

Nodes are unready for up to 2 s, for blocks that most of their peers have held for 7 s or more. The blocks then come before the checker would call them late.

A node must be unready by the tenth second, and cannot know whether a block will come in the last two. Acting later would risk the wrong answer.

`TestNoNodeIsUnreadyForABlockThatStillComesInTime` is expected to fail.
