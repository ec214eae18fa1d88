# Where the time goes

The main job at full size, phase by phase. Models ran and wrote all of this. [The lab's report](../docs/contributing/lab.md#where-the-time-goes) makes the tables.

## Before the work on speed

**The question, written before the run.** The simulator gives 0.42 s for 10,000 nodes, and real machines gave 1.95 s. In which phase is the difference, and were the machines busy or waiting?
The same for 32 MiB. One machine of 32 cores holds only 300 nodes of the first kind and about 16 of the second, so this takes 125 machines of eight cores.
