# A standby that had signed owed a survey after a pause

**Found by** a tester (a model), from the code of [an earlier fix](standby-uses-old-answers.md), and reproduced in virtual time. No release has it.

**How it showed.** A standby signed one block and was paused for a minute. With two of five trusted nodes down, it then refused to sign, and said that the key had signed on another disk.

**Cause.** The debt ended at the next publish, if a round had admitted the key and its latest block was made here. A wake forgets the answers, and with them forgot that a round had passed.

**Fix.** That a round has passed is kept until a higher header is shown. Answers still admit a signature only while they are fresh.

**Test.** `TestFailover_AStandbyThatHasSignedOwesNoSurvey`, which failed before.

**Cost.** None.
