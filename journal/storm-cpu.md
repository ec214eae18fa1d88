# Why the storm takes more CPU than in the release

**Problem.** On [the same 25 machines](real-machines.md#three-builds-on-the-same-machines), `vote-storm` took 179 to 184 ms of CPU for a node and block, and `92772d5` took 157.
We looked for one cause, and found many small ones. Neither patch below closes the gap, and neither is applied.
[Savings elsewhere](#with-five-thousand-voters) later brought the storm to within 2% of the release.

**Method.** `larklab run scenarios/vote-storm.toml --nodes 20 --set warmup=6s --set duration=21s --set drain=4s`, built without cgo.
Two builds ran at once on the same four cores of a busy host, so that both met the same noise. `perf stat` and `perf record -g` watched the nodes for 18 s.
Each comparison is three such pairs, with a seed for each. Twenty nodes do not show what grows with the peers.

## At twenty nodes: a tenth more, spread thinly

The release took 196, 205 and 202 ms, and today's code 216, 225 and 222. Switches rose by 12 to 13%, system calls by 8 to 10%, and calls of `write` by 41 to 43%.
The table is in percent of the release's samples, and counts each sample once.

| where | release | today | rise |
| --- | --- | --- | --- |
| congestion control (`bandwidth`): a sample for each datagram, and the reports | 0.1 | 1.7 | 1.5 |
| Go's scheduler and monitor thread | 15.9 | 17.1 | 1.2 |
| the uplink's scheduler, encoding and sealing | 4.5 | 5.4 | 0.9 |
| verifying | 10.1 | 11.0 | 0.9 |
| casting, and other HTTP | 15.6 | 16.4 | 0.9 |
| the API's stream of votes | 3.5 | 4.4 | 0.8 |
| the rest of `core/votes`, nearly all in one pair | 20.4 | 21.2 | 0.8 |
| blocks | 3.0 | 3.7 | 0.7 |
| the rest of the event loop | 12.8 | 13.5 | 0.7 |
| the socket | 7.7 | 8.2 | 0.6 |
| reading the host's queues, and the status | 0.1 | 0.4 | 0.3 |
| all else | 6.1 | 6.2 | 0 |
| all | 100 | 109.3 | 9.3 |

We first suspected the new polls, of netlink and of the status. They are the smallest rise. The congestion control has no hot spot: its calls of `Exp2` are a ninth of it.

**With cores to spare, no gap showed.** 120 nodes on 32 otherwise idle cores, run in turn with `duration=12s`, took 385, 337 and 312 ms in the release, and 362, 336 and 328 at `34439722`.
That range could hide a tenth. The blocks' p95 was 0.46 to 0.52 s, against 0.45 to 0.49.

**The simulator** took 90.9 s of CPU against 82.8, for one storm of 300 nodes. Of those 8.1 s, `Estimator.Received` has 2.9, the uplink's scheduler 1.4 and the collector 0.8.
The lab's `parseRoundVote` has 1.5: it reads the first bytes of every delivered vote of 128 bytes, which probably misses the cache.

## A starved node's second processor

Since `b56f58a9` a starved node takes all its Go processors, to verify at low priority. The release went by its CPU share alone.
Forcing two on nodes at the load above cost **9, 6 and 10% more CPU,** and 29 to 43% more switches. That is the largest single cost that we found.
The 25 machines' report does not say how many nodes were starved, so its share there is not known.

[`starved-one-processor.patch`](alternatives/starved-one-processor.patch) takes the rule out. We ran it as a switch, with 40 nodes of each kind on the four cores. They were starved for a third to three quarters of the time.

| | CPU of the nodes in 18 s, s | switches, thousands | blocks' p95, s | votes that arrived, % |
| --- | --- | --- | --- | --- |
| today | 30.2, 29.0, 31.8 | 254, 203, 225 | 0.82, 3.98, 2.76 | 99.8, 65.1, 92.4 |
| one processor | 29.6, 28.5, 30.2 | 195, 147, 154 | 1.27, 7.76, 3.83 | 99.97, 94.3, 98.7 |

It saves 2 to 5% and loses fewer votes, but blocks take 1.4 to 1.9 times as long. Blocks come first, so the rule stays.
The two networks competed for full cores, which are shared out by thread, and that may overstate both differences.

## A short write after each full one

[To spare memory](flight-memory.md#unread-streams), a stream takes 8 KiB of votes at a time, which we believed to fill one write. It is 38 votes of 128 bytes, and a write ends at 35.
A trace showed 7,453 writes of 12,258 bytes and 7,272 of 1,057.

[`whole-vote-writes.patch`](alternatives/whole-vote-writes.patch) ends a write at 17,500 bytes, not 12,000, and has a test that fails without that. An unread stream can then keep 5.5 KB more. Streams with signatures still split.

Calls of `write` fell by 35%, to about the release's number, and all system calls by 4 to 9%. **The CPU shows no gain:** 226, 222 and 241 ms became 230, 221 and 235.
With 200 nodes on 32 idle cores, in turn, 361, 299 and 293 became 304, 300 and 297. The profile allows it 0.8%, which these runs cannot resolve.

## With five thousand voters

Ten voters hide what 5,000 cost. [`five-thousand-voters.patch`](alternatives/five-thousand-voters.patch) is for measuring only: a small real network signs each vote with one of 5,000 keys, at the scenario's skew, and casts ten times a second.
Verifying rose from 10% of the profile to 19%. Finding a vote's voter in the roll, its limit and the census rose from about 1% to 8%.

Two builds ran at once on four cores of a busy host, with 22 nodes each, `warmup=6s` and `duration=18s`. Figures are ms of CPU for a node and block, a pair for each seed. Differences under 2% are noise.

| change, each alone | without | with | the lab's process, % of a core |
| --- | --- | --- | --- |
| A directory of tags in place of four binary searches | 191, 210 | 187, 206 | |
| Writes of 32 KiB of votes for the first eight streams, and no short ones | 176, 209 | 180, 204 | 16.5, 18.6 became 14.1, 17.0 |
| A node's own share waits for a batch of 1,024, here without lag too | 187, 178 | 180, 170 | 15.1, 14.2 became 14.2, 13.5 |
| A datagram's keys and a batch's limits are read ahead | 198, 183, 177 | 194, 175, 174 | |
| not kept: a second processor from 30% of one, not 10% | 185, 170 | 181, 169 | |
| not kept: from 20% | 185, 165, 183 | 191, 163, 180 | |
| `92772d5`, and all that was kept | 163, 168, 173 | 164, 171, 173 | 13.9, 14.3, 15.5 and 13.4, 13.5, 14.5 |
| the same with 28 nodes each | 175, 174, 161 | 175, 189, 163 | |

In the pair of 174 and 189 the release's blocks took 1.9 s at p95, and ours 0.6 s. The larger batch delays votes by 0.15 to 0.2 s at p95, so it is used only in a storm under lag.
Two more changes were measured only by their share of a profile: no second look at the roll for a vote that is held, 1.1%, and netlink every 4 s, 0.5% of `larkspur`.

**A wrong guess.** The profile promised 6% for the directory, and it gave 2%. Most of a search was the wait for its last line of memory, which only reading ahead overlaps.

**CPU was not the only cause of the lost votes.** See [votes-backlog](votes-backlog.md).

## What is still dearer

**Blocks.** With no votes and 90 to 120 nodes of each build, the release took 35.0, 32.9 and 35.1 ms, and ours 38.3, 36.4 and 39.2. That was before the change to netlink.
In percent of the release's samples, the scheduler added 2.6, the uplink 1.9, `Estimator.Received` 1.3, the address files of the first minute 1.2, `usualLag` 0.8, netlink 0.8 and the status 0.6.
We suspected the pacer's wake-ups. But turns that only send were 2.0 a second in the release and 1.9 now, of 92 and 100 (`larkspur`, 60 nodes).

**The simulator.** At 200 nodes and two seeds, the storm took 32 and 39 s in the release, and 40 and 44 s now. `larkspur` took 13.1 and 15.6 s, and 15.2 and 15.3.
Of 5.8 s more in a profile, only `parseRoundVote` (0.8) and `peer.Slot` (0.7) had over 0.3.

## Not explained

On the 25 machines, recovery served 11.3 and 12.6 million votes against the release's 7.8, and 20 million came twice against 12.8. That is 3% more votes received.
It may be a cause of the load or its effect. The simulated storm, which had CPU enough, shows no such rise.
