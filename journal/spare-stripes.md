# Where spare stripes wait

Spare stripes still wait as chosen here, but asking for them was replaced: see [top-up](top-up.md).

All figures are simulated.

## The problem

Full-size fault seeds 593 and 789 delivered blocks after 12 s and 24 s. In both, a producer on 20 Mbit/s
was the only holder of a block, and its uplink was full of pushed data, beside which repair gets a fifth.
Much of a producer's push is spare: stripes that go down the tree in case somebody asks for more. So
what a node had asked for waited behind what nobody had.

## Three designs

- **Weight.** Repair gets the weight of pushed data, 64 in place of 16. One line:
  `alternatives/repair-weighs-as-live.patch`, on e216ae8.
- **Share.** Spare stripes get a queue of their own with weight 4, and are left out of the backlog by
  which a node refuses pulls and sheds load.
- **Last.** The same, but that queue is passed over while other pushed data waits.

All three pass 593 and 789. The p95 in seconds on 400 nodes for 30 s, seeds 1 and 2:

| scenario | before | weight | share | last |
| --- | --- | --- | --- | --- |
| larkspur | 0.402, 0.406 | 0.402, 0.406 | 0.403, 0.405 | 0.401, 0.406 |
| dead-delegates | 0.415, 0.413 | 0.420, 0.417 | 0.418, 0.420 | 0.416, 0.415 |
| free-riders | 0.628, 0.559 | 0.640, 0.572 | 0.614, 0.557 | 0.648, 0.565 |
| home-only | 1.070, 1.060 | 1.060, 1.071 | 1.060, 1.075 | 1.065, 1.072 |
| home-producer | 0.918, 0.995 | 0.918, 0.995 | 0.947, 1.005 | 0.919, 1.035 |
| home-producer, mean of seeds 1 to 6 | | 0.955 | 0.988 | 0.959 |

Upload for each node was within 0.05 block sizes of what it had been, in every run.

Share was built first, on the guess that a seventeenth of the link would not show. It does where the
producer's uplink is the whole latency: it was slower than weight on all six seeds of home-producer.
Its lead among free riders is within what two seeds can tell.

Weight and last cannot be told apart on these scenarios, nor on 150 fresh full-size fault seeds, which
both passed. **Last was kept**, on reasoning and not on a measured gain: with only spare stripes in its way
repair gets four fifths of the link and not half, and pulls still cannot take over a fifth from stripes
that a subtree is waiting for. It costs about 20 lines more.

## A reserve at the producer

**The problem.** A producer dropped its spare stripes once all members of a one-neighbourhood network were done. But a fast link has sent
them before anybody can say so. Among four real nodes on loopback it sent 3.3 copies of blocks of 2 MB, and 3.7 of blocks of 16 MiB, and
the delegates checked them all while they should have been relaying.

**Now** it keeps them until a member is still not done 50 ms after its last send, or after the last hop's planned time if that is more,
plus the pause that is allowed where processors are short. It then sends 1.33 to 1.38 copies, which is the push with its headers.

| who keeps a reserve | result: simulated p95 in seconds among 12 nodes, seeds 1 to 3, before and after |
| --- | --- |
| Every producer whose neighbourhood is the whole network | `hostile-third` 1.09, 0.63, 0.54 and 0.82, 0.82, 0.92. In `larkspur` it saved 0.03 to 0.08 of the nodes' upload, since Done comes too late. |
| **Only if all members are within 25 ms, and none has asked for a larger push** | Those scenarios keep no reserve. On gigabit links 2 ms apart: calm 0.052 both times, with an upload of 1.39, 1.39, 1.37 and 1.28, 1.32, 1.27. |

It has a price on such links. With 30% of the nodes turning mute, the p95 over twelve blocks, which is about the worst block, went from 0.114, 0.065 and 0.113 to
0.189, 0.117 and 0.125, and the median rose by 2 ms at most. With 30% killed it went from 0.075, 0.065 and 0.072 to 0.081, 0.077 and 0.079.

**Wrong guess.** That a wait which is shorter than the top-up's own could cost nothing at any distance. Each reroute and each repeated shred starts it anew.

**Not built.** A reserve in a larger network. Its producer hears only from its own neighbourhood, so it cannot know that no other needs a top-up.
Spare stripes there wait behind all pushed data, so they take only a link that would be idle.

### Dealing by acks

**The problem.** With 16 MiB the producer outran its relays, which also send. Their sockets dropped thousands of packets, the acks stayed out, and reroutes and spare stripes
followed: up to 3.3 copies again.

**Now** all stripes begin in the reserve, and are dealt while less than 3 MB and a round trip's worth is unacked. A member that is overdue still releases them all, so a dead
delegate holds a block up for 50 ms, and only one of over about 2.5 MB. Members that report losses get the spare stripes dealt in the same way.

The first try changed nothing, with 3 MB or with 1.5. It asked each peer's `RTT` whether the network is one site, and the load itself had lifted that to 50 ms. With the session's
shortest round trip, three runs on a quiet machine had no drops and 1.33 copies.

**Not built.** The same window in a wide network, where relays' links and not their processors are the limit, and the uplink's pacing already keeps to them.
