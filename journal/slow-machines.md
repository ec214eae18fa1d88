# Slow machines

Models traced, built and measured this. Every figure is simulated, and in seconds.

## The problem

On real machines [the last tenth](where-the-time-goes.md) is on those that lose 40% to their hosts, and they still upload 0.9 block sizes. We wanted relaying off them, at little cost to the others.

    larklab sim scenarios/larkspur.toml --nodes 240 --per-machine 20 --slow-every 3 --slowdown 0.8 --set warmup=6s --set duration=12s

The trace showed two things.

- **A slow machine is busy with receiving.** Its nodes have enough shreds about when the others do, and need 0.15 to 0.25 s more to save. Twenty nodes' packets, shreds, rebuilds and writes fill its two cores for about 0.45 s, by the table of costs.
  All twenty together relay 11 block sizes, against 38 on a sound machine. One that relayed 4 still had a median of 0.61, against 0.47.
- **Lag does not tell a slow machine from a busy relay.** A gigabit node on a sound machine lagged by 45 ms for sending seven block sizes, and an idle node on a slow one by 35. Promptness took over half of the first one's weight, and gave it to weak links.

## Options

The mean of seeds 1 to 3, with [these switches](alternatives/push-at-peak-switches.patch). Differences under 0.03 are noise. With no slow machine the mean is 0.445 and the p95 0.55.

| | p95 of all | sound: mean, p95 | slow: p95, upload | sends |
| --- | --- | --- | --- | --- |
| before: promptness is a quarter at 50 ms (four seeds) | 0.81 | 0.50, 0.61 | 0.85, 0.50 | 76 |
| at 15 ms | 0.87 | 0.55, 0.69 | 0.92, 0.46 | 92 |
| **at 150 ms** | 0.77 | 0.48, 0.57 | 0.81, 0.54 | 69 |
| at 300 ms, with redirects from a half | 0.79 | 0.48, 0.57 | 0.83, 0.56 | 68 |
| whole up to 50 ms, and then steep | 0.78 | 0.48, 0.59 | 0.81, 0.49 | 69 |
| relative to peers that claim the same uplink | 0.78 | 0.48, 0.59 | 0.82, 0.60 | 71 |
| no redirects for load or lag | 0.78 | 0.48, 0.61 | 0.82, 0.62 | 73 |
| last-hop weights flatter; steeper | 0.80; 0.81 | | | |
| no top-ups | 0.77 | 0.49, 0.59 | 0.81, 0.46 | 72 |
| and a lean push for all | 0.72 | 0.49, 0.63 | 0.74, 0.38 | 71 |
| 150 ms, a lean push for slow nodes, and reviews that wait for the relays' lag | 0.76 | 0.47, 0.57 | 0.78, 0.57 | 69 |
| 150 ms, and no votes at all | 0.75 | 0.47, 0.56 | 0.78, 0.64 | 52 |
| *an oracle names the slow machines* | 0.80 | 0.52, 0.64 | 0.82, 0.25 | 76 |
| *and sound ones keep their whole weight, and nobody redirects* | 0.73 | 0.49, 0.63 | 0.77, 0.15 | 69 |

**The wrong guess was that relaying makes the tail.** Even an oracle gains only 5% over the choice, and the sound machines pay for it. Votes cost 4%, so blocks do come first.
The surplus costs most, but [real machines want it](first-block.md#real-machines-want-the-surplus), and the simulator's lose no packets in bursts. So we left it, also for the slow nodes alone.

Part of the gain was the votes': a relay that lagged by 50 ms left the relay set, and batches tripled. A fix of the relay sets landed meanwhile and took some of it. On top of that, with two seeds:

| p95 of all; p95 of the sound | 50 ms | 150 ms |
| --- | --- | --- |
| as above | 0.77; 0.60 | 0.76; 0.57 |
| one machine in four slow, at `--slowdown 1.7` | 1.52; 1.26 | 1.46; 1.12 |
| the same, and no redirects for lag | | 1.43; 1.11 |
| `vote-storm`, 120 nodes, at 1.55 | 1.14 | 1.05 |

The storm lost 294 and 5,434 deliveries before, and 0 and 4,544 after. The curve that we kept is a cube with its knee at 250 ms. It is within 0.02 of the measured square up to 300 ms, and leaves a liar under 1% of its work, as before.
The votes' relay sets leave a node out from 90 ms on, where the runs above had 150.

At 500 nodes, on two fresh seeds, the p95 of all went from 0.76 and 0.74 to 0.76 and 0.71. So under this light load the tail hardly moved. The sound machines were not counted apart at that size.

## What stands in the way

The p95 over all nodes is the slow machines' cost of receiving. By the table, a node's bytes, shreds, rebuild and write take 19 ms even with no surplus and full packets. That is 0.31 s of such a machine, after 0.1 s until the first word.
Packets that are not full, the surplus and Dones add about 11 ms, and relaying 7. Only fewer packets and bytes can shorten that. None of this was run on real machines.
