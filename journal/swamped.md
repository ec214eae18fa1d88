# Which pushes a swamped node does without

A node that is offered more small blocks than it carries, and that [producers no longer wait for](laggards.md), all but stopped delivering. The aim was that it delivers at its own capacity, oldest first.
Models traced, built and measured all of this. The code is `sheds` in `catchup/wants_admit.go`, and `Env.Swamped`.

## The cause

`bench/overload -size 2000 -producers 256 -nodes 4 -offer 2500 -duration 26s -slow 0.7`, with a core for each node. The generator shares those, and the machine had a load of 50 to 80.
The slow node saved about 880 blocks a second and delivered 14. Its socket dropped 120,000 datagrams in 26 s, at random, so every key had a gap within seconds.
Three quarters of its time (at `-slow 0.6`) went to reading and taking pushes, and it sent 50 pulls a second. As [before](behind.md#gaps-in-every-stream), it saves the wrong blocks.

## The rule

The node has to lose some pushes, so it chooses them. It refuses one, before the signature is checked, if all of these hold:

- **It is swamped:** within 4 s a turn has read 4,096 datagrams and left more, and the node has a lag. [The earlier sketch](alternatives/pushes-in-order.patch) went by a lag of 0.5 s, but a socket overflowed here at 0.29.
- **A lower number of that key is neither held nor awaited.** Keys with no gap keep their pushes, which are the cheapest way to get a block. The others are pulled from the bottom up.
- **It has a header above that gap.** A variant without this condition, which also refused more, made a simulated node ready for a moment while it was 2,400 blocks behind.
- **It is already unready for being behind.** So a ready node and a start do exactly what they did.
- The block has at most 64 KiB. Larger ones were not measured.

## What each choice gives

Blocks a second that reached every node, after the first 5 s. Each figure is one run, and the builds took turns. Bold runs had the slow node unready.

| stopped for | before | sheds while ready too | **only once it is unready** |
| --- | --- | --- | --- |
| none, with 5,000 offered | 2,283 | 2,258, and sheds none | |
| 35% | 1,859 | 1,868, and sheds none | |
| 50% | 1,865, 1,774 | **1,633**, 1,693 | 1,976 |
| 55% | **501** | **1,419** | 1,809 |
| 60% | **1,132**, **519** | **826**, **831** | 1,281, **904** |
| 70% | **14**, **38**, **23**, **123**, **298**, **111** | **561**, **637**, **368**, **537** | **679**, **622** |
| 85% | **1**, **6** | **68** | **69** |
| 92% | **11** | | **91** |
| 85%, one of eight nodes on the four cores, 1,800 offered | **6** | | **114** |

**The last column's runs at 50 and 55%, and its first at 60%, stayed ready and shed nothing.** They are the old code with more luck, and show the noise near the threshold.
The middle column at 50% is why a ready node sheds nothing: it turned a brief overflow into pulls, and once into being unready.

At 70% a node so delivers about 70% of what it saved before. Its CPU is full either way. Without the rule, all four runs from 85% on and one at 70% lost 151 to 3,257 votes, or lacked them 30 s after the load.
With it no run lost any, and the node had all blocks 4 to 8 s after the load.

[Switches](alternatives/shedding-switches.patch) for further ideas, at 70% and while ready too. None beat the plain rule's 561 and 637:

| also, while swamped | blocks a second |
| --- | --- |
| ignore Haves of unknown blocks | 273, 488 |
| that, and list no newest blocks | 381, 582 |
| that, and each refusal renews the 4 s | 510 |

To refuse without a Decline gave 215 at 85% among four nodes and 87 among eight, and did nothing for the others' rate. It was dropped.

## What is left

- **The node does not reach its capacity, and is still unready.** It pays to read and refuse each push, and then to pull the block. For the first ten seconds it delivers only about 300 a second. Oldest first holds within a key, not among keys.
- **Where reading alone takes all its time, the rule is no cure and costs something.** Of eight simulated nodes, one at a quarter of the speed delivers nothing either way (`ANodeWithNoTimeToReadItsPushesGoesOnDelivering`).
  Without the rule it saved 190 blocks a second behind its gaps, and had all 9 s after a load of 30 s. With it, it saves none, and had only half in order 12 s after a load of 24 s.
  The simulator charges for datagrams, and not for a header's signature or a flight, so a refusal saves nothing there. That is why no simulated test shows the gain. The cure is a message that stops a key's pushes, which changes the wire.
- **Among four nodes, the other three can lose up to half of their rate, and the rule makes that likelier.** They then publish 22,000 to 36,000 blocks for 45,000 to 49,000, with up to 136,000 reroutes for under 7,000.
  At 70% that happened in four of six runs without the rule, and in four of six with it. From 85% on it happened in none of three without, and all three with it. Among eight nodes they published 8% less, in one run.
  We took this cost because the old code lost votes. **Most of it is the lanes.** A block's three stripes go to three different relays whatever their weights, so one of only three gets a stripe for as long as it answers at all.
  With `Lanes: 1` in `transfer.Choose`, the others published 49,000 and 45,000 at 85%, and 38,000 at 70%. The slow node delivered 228, 44 and 933 a second. That gives up the independence of the lanes, so it is only a trace.
  The next step is to leave a relay of very low promptness out of the lanes. There was no time to run that through the fault suite.
- Not run: more than eight real nodes, a sentry that sheds, and real links.
