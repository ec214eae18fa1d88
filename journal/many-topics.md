# Many topics, and subscriptions that change

Written and measured by a model.

## The problem

Topics were fixed at the start, ended at 16, and took a QUIC connection each. A chain with subnets needs about 200, and changes them every few minutes.
A model that built a chain on the HTTP API also found that a post got 202 and vanished when the validator's sentries lacked the topic.

The aim: 128 topics among 200 real nodes that read eight each, and 99.9% of the messages within 2 s, also amid changes and kills.

The limit: a hop is an offer, an answer and a body, which is 120 ms at 80 ms round trips. A topic has about 12 readers with eight links each, so two hops reach all, in 240 ms.
A first message on a new topic needs a handshake, a stream, and then a hop: about 300 ms if the node knows whom to dial.

## One connection for a peer

| option | verdict |
| --- | --- |
| A multiplexer of our own on one stream | One lost packet, or one body of 128 KiB, would hold up every topic. Not built. |
| More connections of 16 streams each | 16 connections to a peer at 256 topics. Not built. |
| 576 streams on every connection | An ordinary service counts on QUIC's limit of 16 to make its callers wait. Not built. |
| **A connection with 576 streams, which is known by its QUIC version** | quic-go fixes the limit before TLS shows the protocol, and the version is in plain in the first packet. Chosen. |

Sharing alone saves little at eight topics: a node's 66 links go to about 55 peers. The first run even had **147 to 164 connections**, since each move of a scout left one idle for 30 s.
Keeping only four idle made that 78 to 84, and CPU stayed at about 4% of a core. The gain is at many topics. Two real nodes with 256 each have at most two connections with each other.

So a node also keeps to the peers that it has. Peers list their topics, and beyond 80 peers a topic prefers those. Among 250 peers in virtual time that all read everything,
the first rule still led to 211 peers: at the start every topic was short of links, and no list had come yet. Waiting for the lists of 16 peers at a time made it 136.
A peer is favoured only for some minutes, or two halves of a healed partition would never meet.

## Finding subscribers

I first raised the allowance for questions about providers to 1,024, and let 256 announcements and searches go as fast as they could. Every message came, and the tests passed.
But six real nodes, three of them of `977975b4`, each dropped 1,400 to 3,000 of the overlay's questions, and the old ones 2,100 about providers too. A lookup that is dropped misses the true holders.

| change, each on top of the last | effect |
| --- | --- |
| Lookups take turns, and a topic dials what a search's first answers name | No such drops. Four nodes with 256 topics, in virtual time, had all first messages after 1.0 s in place of 7.4 s. The two were not measured apart. |
| The rate is 4 a second, and does not grow with the contacts | I feared for the allowance of dials. Among 800 simulated nodes, one with 330 sessions then peaked at 519, but had announced only 183 of 256 topics after a minute. Taken back. |
| The rate grows again, and lookups go one by one while half of the dials are spent | All 256 within 4 s, with a peak of 712 sessions, and 330 again within 8 s. That is the same as without the guard, which needs a larger network to show. |

A node that leaves a topic withdraws its record. Otherwise a node that swaps a topic every 20 s would leave 75 false records for its 8 true ones. That is arithmetic, and was not measured by itself.

## 200 real nodes

`go run ./bench/topics -nodes 200 -topics 128 -rate 400 -duration 8s` with `GOMAXPROCS=2`, on 32 cores that ran nothing else, behind 100 Mbit/s and 80 ms round trips.
Topic *i* has 1/*i* of the first one's traffic, and a tenth of the posts come from nodes that do not read the topic. From the second phase on, a node swaps a topic every 20 s on average. In the third, 20 nodes die.
A message is owed to whoever subscribed before the call to post it, if both nodes stay for 2 s. The runs alternate, and each has over 100,000 deliveries.

| three runs each | before the lookups took turns, and without early answers | final |
| --- | --- | --- |
| within 2 s, in every phase | 100% | 100% |
| p50, s | 0.28 | 0.28 to 0.30 |
| p99.9, s: calm | 0.81, 0.77, 0.81 | 0.78, 0.78, 0.79 |
| changes | 0.72, 0.73, 0.75 | 0.73, 0.72, 0.73 |
| kills | 1.00, 1.09, 0.78 | 0.85, 0.77, 0.87 |
| posts of a node that does not read the topic | 1.36, 1.14, 1.00 | 1.01, 0.86, 0.97 |
| from subscribing to the first message, p50 and p99, s | 0.28, and 0.53, 0.75, 0.76 | 0.28, and 0.48, 0.68, 0.50 |

In both, the mean node has 66 to 70 links, 76 to 83 connections and 179 to 186 sessions, and takes 12% of a core and 46 to 48 MB. The median is within a fifth of the limit.
Searches and announcements keep sessions with most of so small a network.

Three earlier runs, at `-rate 200`, had only the idle time of a shared machine. They had 100%, 99.95% and 94.3% within 2 s, as the nodes' mean wait for a processor went from 0 to 74 and 400 ms.
In the second, the kills' phase had 99.84%, and all that came late were posts of nodes that do not read the topic. That is why early answers are dialed.
In the third, 0.2% never came. A reader that leaves after 2 s misses what is later than that, but the losses were not traced.

With `-nodes 24 -topics 300 -reads 255 -rate 50`, in one run on four cores, 100% came within 2 s and the p99.9 was 0.74 s. A node had 1,200 to 1,400 links on 45 connections, and took 7% of a core and 75 to 86 MB.
One topic on 24 nodes is as it was: a p95 of 0.72 s, an upload of 1.29 and 90 more sends.

Three nodes of `977975b4` with 16 topics and three new ones, two of those with 256, each posted on all 16. Every reader got all 96 messages.

## A post with nowhere to go

| option | verdict |
| --- | --- |
| A sentry posts for its validator | It would pass on what no judge of its own has seen, under its own key, and be banned for it. The validator still could not read. Not built. |
| A sentry splices the validator's link to a subscriber | Reading and receipts would work. But the validator could not replace a far end that withholds, so a post could still vanish, and strangers would reach its parser. Not built. |
| Answer only once a subscriber has given its receipt | Every post would take 1.5 round trips and up to 250 ms more. Not built. |
| **Wait for a link with a subscriber, and else refuse** | Chosen, with a note for posts that are refused or given up. |

A subscriber that others can dial counts as such a link itself, so a network of one node still reads its own posts. A receipt still does not say that its sender lives to pass the post on.

## Restarts

A sidecar's application may not notice that its node has restarted, and its other `PUT`s last. So these do too. A subscription in Go is not saved, since it would come back without its judge.

## Not done

[A later trial](tcp-and-topics-tried.md) took up the two minutes, NAT and loss, traced the 0.2%, and limited the refusal of posts.

- A peer that falsely declines every offer still hides a post. The poster could try further peers until one asks for the body. That would pass the known issue's test, but a liar need only ask and drop it. Not built.
- A peer of `977975b4` still takes a connection for each topic, and keeps the records of topics that were left.
- In a network of a dozen nodes, one with 256 new topics needs about two minutes to announce them all and search for each. Meanwhile it has the links that its peers' lists give it.
- Many topics were not run behind NAT, with loss, or on over 200 real nodes.
- Each pair of nodes can have two connections, one in each direction.

## A withdrawal missed earlier holders

A node withdrew a service from the eight closest nodes of that moment. A young node has told others before, and one of those went on naming it. The test showed that only once a change of the overlay moved its chances.
The node now also tells the peers that it gave a record, while it has sessions with them. The others let it expire.
