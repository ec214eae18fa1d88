# The lab's readers on a busy machine

## The problem

In `vote-storm` on 2,000 real nodes, 43 million votes reached their nodes and were dropped before the lab read them. That hid what the nodes themselves lose.

It shows on one machine too. All figures here are real, from single runs pinned to cores of a host that was busy with other work:

    taskset -c CORES larklab run scenarios/larkspur.toml --nodes N --set votes.rate=5000 --set votes.voters=0.25 \
        --set votes.skew=0 --set churn.per_hour=0 --set warmup=0s --set duration=21s

## Where the time went

The first guess was that reading is dear. With 24 nodes on a core, the lab took a tenth of it, which is under 1 µs for each delivered vote.
Vote streams were 69% of its profile. By function, system calls were 20%, SHA-256 14%, decoding hex 9% and the clock 7%.

The cause was the lab's share. It ran on one thread for four cores, so that idle threads would not spin. Linux shares a busy machine out by thread.
Among 80 nodes on two cores it got 6% of a core, for the work of 80 applications.

## What changed

**Threads follow the scheduling delay.** They double when the lab is 20 ms late, up to one for each node, and halve after 5 s on time.

| nodes, cores | version | votes unread by the lab | delivered | block p95, s | the lab's share of a core |
| --- | --- | --- | --- | --- | --- |
| 24, 1 | before | 10,724; 4,885 | 99.6%; 99.8% | 2.8; 2.6 | 9.7%; 9.6% |
| | threads alone | 0 | 99.7% | 3.0 | 10.0% |
| | both changes | 0; 0 | 99.95%; 98.5% | 3.1; 4.7 | 10.4%; 9.7% |
| 40, 2 | before | 389,565 | 90.6% | 5.3 | 17% |
| | both changes | 0 | 99.91% | 3.4 | 18% |
| 80, 2 | before | 2.5; 2.6 million | 59%; 59% | 13.8; 15.4 | 5.6%; 6.7% |
| | threads alone | 0 | 48% | 14.1 | 15% |

The readers no longer lose votes. But their time comes out of the nodes', and where the machine cannot carry the load the nodes now lose more, mostly as `drop_vote_outside_window`.
In the run with 98.5% and that with 48%, voters also refused a quarter of their votes.

**One reader hashes each block.** The others were meant to compare a CRC, but all began before the first had ended, and each hashed its own copy. They now wait for it.
That took SHA-256 from 14% of the profile to under 3%. The gain is too small to show in the totals above.

## Not tried

- Counting votes inside each node's process would be cheapest, but the record would no longer be what a client got.
- Reading each node's stream in its own process would add the reader to the node's measured CPU.
- Lowering the nodes' priority would also make them yield to every other program on the machine.
