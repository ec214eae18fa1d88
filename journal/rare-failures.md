# Six causes behind seven rare failures

A sweep of random schedules at `04a98f3` left these. All are simulated. Each cause was in the product, and has a directed test that fails without its change.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 80005023 | `early_confirmation` | A slow disk had put a rival branch in the store, and the chain had yet to hear of it. The receipt took its links from the store and its forks from the log, so it covered a contested number. | A receipt waits until every stored predecessor is reported. |
| 80019943 | `publish_refused` | A draft waited for its peers' answers when the clock jumped. The start forgot the question, and nothing moved the draft again. | A start moves the drafts on, which refuses them. |
| 80009655 | `never_ready` | A node got ready before its first dial-back check, and lost power 2 s later. Its peer remembered it, and it did not yet count itself. | It revises its memory at the first tick at which it is dialable. |
| 80019710 | `ready_behind` | Most holders of a rival had full disks and a lower `top`. Tips were compared only at equal tops, so they did not count as holders. | A peer that is further back is compared at its own top. |
| 80007918 | `ready_behind` | For three seconds the routine polls met only peers that were dead or had been late with the block themselves. | An awaited block that is 7 s old has a panel asked. |
| 80016334, 80016353 | `seq_reused` | The only holder answered a wiped producer, and died before it could be asked for headers. It came back on an old disk. | The highest header goes ahead of the answer. |

## Options that were not built

- **Starting the 1.5 s of suspicion at the block's age.** A node could then be unready when most peers had held a block for just 7 s. The age only makes it ask.
- **Counting a node by whether it is dialable during its start.** In a remnant of a large network every node behind NAT is undecided, and would count itself.
- **Refusing to sign below a `top` that a head named.** A head is unsigned, so one liar could stop a key, or have its operator replace blocks that never were.
- **Excusing a number whose namer died at once.** The promise's excuse needs that no message named the block, and the product could do better, so the checker stands.

## What remains

The header is a datagram of its own, and goes only to the node whose own key it is. If it is lost, or the key signs on another node, a holder that dies within a round trip of
its first answer still leaves a number to be signed twice. Putting the header in Heads would close that, if the asker named its keys to every peer.

# Five more, from 36,000 schedules

These were found at `f87dbb8`, and are simulated too. Each change has a directed test that fails without it.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 84001736, full size | `seq_reused` | All disks but one were wiped. The last holder was behind NAT on a slow uplink, and so was the producer. Ten peers awaited block 8 for 17 s, but heads and Records showed only what was saved, so the producer followed them up to 7 and signed 8 again. | The Record that goes ahead of the heads has the highest header that is held or awaited. |
| the same | `false_absence` | A bystander got ready before any message named the blocks. The checker wanted it to know of them 10 s later, while it excused their lateness for capacity. | The checker. The promise asks for "fetching" only where a node knows of the block, and sets no deadline for headers. `ready_behind` still applies. |
| 84002106, full size | `publish_refused` | Two blocks were lost with 8 shreds missing. Peers with the same part offered nothing, so they were never asked and never spent, and the search never ended. Each block counted as on offer, and took 10 s to be named as lost. | A peer that offers nothing counts as tried. |
| 83002597, 83006726 | `ready_behind` | The majority was narrow: many disks were full, or had just been refilled. With eight answers a second, two thirds of the table was over 1 s old, and an old answer cannot yet say "held for 7 s". The nodes were 0.5 s and 0.3 s late. | A close call is decided by a census: up to 64 contacts, each second. |
| 83013991 | `late`, `ready_behind` | Two nodes joined through a paused bootstrap node. Their handshakes measured round trips of 1.4 s and 2.4 s, their dial-back checks lasted that much longer, and nobody is referred before its check ends. The bootstrap node died 2.2 s after it woke. | A check ends by the round trip as it is known then. |

In a directed test, 25 of 50 nodes hold a block and the others cannot save it. Without the census 13 of those 25 are still ready after 10 s, and with it none.

## Options that were not built

- **Going by the node's own wait.** In 83006726 the node had known of the block for under 7 s when it was due, so that would not have been in time.
- **Taking a third for a majority.** The checker allows it, but a minority of a node's contacts could then keep it unready.
- **Asking again only those that hold the block.** They would stay in the table longer than the others, and tilt the count.
- **Raising `top` for every awaited header.** That would spread headers ahead of their bodies, at a sync each, and make heads of headers that nobody can supply.

## What remains

- A node with over 64 contacts still decides by a sample, and can miss a majority of a few percent.
- A producer that is shown an awaited header does not see that its peers are fetching the blocks below it. If none comes for 5 s, it names one as lost until it does.
- Two nodes whose only common peer dies within about 1.2 s of their joining never hear of each other.

# Three more, from another 36,000

These are simulated. Each change has a directed test that fails without it.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 86028443 | `ready_behind` | Half the disks were full, and the node was rightly unready. Then only 16 of the 32 peers in its table showed the block as long held. It got ready, and flapped twice in 0.3 s. | A node stays behind while over a third say so, for up to 10 s after it last saw a majority. |
| 86029669 | `ready_behind` | The producer was unlisted, and the peers with the rival had a lower `top`. The comparison at the peer's own top had been given to listed producers only, so the wait began late. | Both use the same comparison. The node is unready 9.1 s after the partition heals, where it took 10.4 s. |
| 86018586 | `wrong_read` | A full store gave up an unlisted producer's block, as it may, and had no room to write that down. An inventory then found the bytes, and the checker withdrew its excuse. The node fetched the block 0.3 s after it woke with the producer listed. | The checker. While the disk is full and the producer unlisted, an inventory does not end the excuse. |

## Options that were not built

- **A shorter `settleTime`.** Every case would gain a second, but nodes would be unready further ahead of the promised 10 s, and neither cause was a lack of time.
- **Staying behind on a third with no time limit.** After one real lag, a lying minority could hold the node for good.
- **A census while unready.** It would take the uplink of a node that is catching up, and 86028443 already had 32 of its 33 peers in the table.

## What remains

- A node that never sees the majority, because it is one peer wide, does not become unready.
- For an unlisted producer's rival the 7 s run from the first report, not from the block's age. That leaves under a second to spare.
- The checker still believes an inventory that is taken after the disk has room, and before the store has written down what it gave up.

## Two starts that ended early

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 90018370 | `ready_early`, `late` | A peer listed one branch and lost power. Those awaited headers stood for their numbers, so the holders of the other branch were asked for bodies that they lacked, and never for their own headers. | An awaited version does not stand for its number against a peer that has said that it lacks it. |
| 90021424 | `ready_early`, `false_absence` | Behind a one-way partition, a ref from within the 5 s kept the start open. Refs of old blocks came in that extra time, and were not waited for. | A ref that is marked late is waited for too, if it comes up to 5 s after the wait. |

The second has a cost and a limit. One liar's stream of refs held a start for 15 s, where it was 10 s, which failed the test of hostile peers. So a peer that withholds a header no longer counts: 11 s. Many liars still get 15 s. A ref that comes later still is asked about but not waited for,
since a node that only hears would otherwise never get ready.

## Two fixes for each of the last two seeds

Seeds 95023191 and 95021023 were each fixed twice, independently. The fixes in [quorums](quorums.md) were kept because they had been swept. The rivals repeated a List under its
old nonce, and let the rule of a third count blocks whose headers are not yet listed. Both passed their seeds, and neither was compared further.

## Three in 66,000, with lag

A sweep of 60,000 small, 3,000 full-size and 3,000 voting schedules, after [lag](lag.md) was built. Each change mends its own seed alone, and has a test that fails without it.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 100055872 | `ready_behind` | The producer was unlisted. Routine polls met only joiners, which had not held the block for long, so the one long holder was asked 6 s late. An old block of a listed producer already made the node ask more peers. | So does one of an unlisted producer. In the test, 5 of 25 nodes were late without it. |
| 101002802, full size | `ready_behind` | The only holder failed to serve a block, and later did serve it, on a slow link. It stayed marked as unserved while it arrived. | The mark goes once a fetch gets further than all that failed. A liar must send new verified shreds each time, and has only so many. |
| 101001940, full size | `ready_early` | Full disks kept four starts open for 11 s. When they had room, the producer pushed an old block, 0.15 s before the starts ended. A push tells no age, and only headers up to 2 s after the wait were waited for. | When a start has all that it waited for, it waits once more, for the headers that came meanwhile. |

No finite rule closes the last case: on a chain whose blocks overlap some header is always newer than the last wait, and a pushed one may be old. A miss now takes two such
coincidences in a row. We did not wait until nothing is awaited, since a node on such a chain would never be ready.

Seed 112000879 (`seq_reused`) was the checker's. A producer sent a ref to three paused nodes and lost its disk. They woke and passed it on to each other, and no node had the header.
The checker took each for a sender that could have been asked. No node can wait for such a header, since anybody can invent a ref. A ref now counts if its sender had the header.

The next sweep, of 36,000, showed that second wait spent too early (120010998): it began when the peers allowed the start to end, though a full disk then kept it open for 10 s. It now begins when the store allows too.
Full-size seed 121002706 ends with blocks lacking, and is the pull's: 26 wiped nodes ask one holder, whose cap on upload gives each a trickle of 55 KB a second of the same block.

Seed 124017041 (`false_absence`) was a false age. A node fetched a lost block again, a forging peer's answer came first, and the block was saved as older than the window. When every other
disk was lost, the joiners skipped it as expired. Such an age was already held against the peer's head, but this request goes to peers whose head the node does not have. It is now not believed without one.
A peer that lies alike in its head and its ages can still mislead a node that is catching up. That costs a block only if every other holder is lost.

## Two starts that gave up on a holder too soon

Each was the only failure in its sweep of 36,000.

| seed | cause | change |
| --- | --- | --- |
| 160023947 | An answer that waited out a partition had inflated the holder's timeout to 3 s. The node's own request was still waiting when the start took 24 holders for ones that had stopped serving. | Variance adds at most 200 ms to a request's wait. |
| 180025049 | A peer's second answer named blocks, and a partition began 0.1 s later. Refs and headers each got their own 5 s, and an answer did not: it shared the window of an earlier claim, and had 4.97 s. | An answer that adds blocks during the wait gets 5 s for their headers. |

## A rival below a shared top

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 130002109, full size | `ready_behind` | The producer was unlisted, so only heads could show a rival. The one peer held a rival of block 5, and had the node's own header 10 without the blocks between. Heads were compared only at the top, so its first one passed for nothing new, and the wait began a poll late. | A head is compared at the last number before its hole too. It already carried that fingerprint, which only the choice of headers to list used. |

The node is now unready at 34.7 s, where it was 35.6 s and was due by 35.5 s (simulated). In the directed test the peer never gets the later block, and the node had stayed ready.

## A push that had no time of its own

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 192002778, with votes | `ready_early`, `false_absence` | A producer pushed the headers of 18 old blocks to five starting nodes with full disks, and was killed. Listed headers, refs and answers each got their own 5 s. A pushed header shared a window that had begun 0.2 s before. | A pushed block that has not come within 1 s gets its own 5 s. So does one that is on its way when the start would give up, which the second wait had skipped. |

We did not renew the window at every push: on a chain whose blocks overlap, or with one false claim, that would add seconds to each start. Now such a start waits only for the pushes
that are under way at its end. A header that comes during that last wait may still get less than 5 s.

## A start that outlived its sessions

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 191002096, full size | `ready_behind` | A slow link and a full disk kept a start open for 43 s. Both peers restarted after its wait for answers, and their new sessions got no rows. At the end no peer had a say, so nothing showed that the node was behind. | After the wait a start still asks new contacts, and fetches what they name. Their claims do not hold it open, but they count when it decides whether it is behind. |

The same holds for peers that are new altogether. We did not enrol them as ordinary rows, since a peer that keeps reconnecting could then keep a start from ending.

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 200013961 | `ready_early` | The change above. A slow disk kept two starts open after their wait. The only holder of a block came back and answered, and they ended 0.06 s later, since its claim did not hold them open. | When a start has caught up with the others, it waits for its latecomers' claims too. From then on it asks new contacts only while no peer has a say, so newcomers cannot keep it from ending while one does. |

## A peers file written too soon

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 190009607 | `never_ready`, `publish_refused` | A wiped node lost power 0.9 s into its start. Its `peers` file named two peers and not itself, since its first dial-back check had not ended. One peer never came back, and one of two is no majority. | While the store remembers nobody, the file waits for that check. |

**The same hole remains in the store.** A first start can end before the first check does, and must write its memory. A reachable node that is killed between the two
does not count itself. If exactly half of its peers return and too few are ready, it waits for `force-ready`. In the directed test's network that window is 0.5 s, and the file's was 0.2 s (simulated).

- Counting an untested node would let one behind NAT get ready on half of its peers. With no stranger left to dial back, it cannot learn which it is.
- Holding a first start until the check ends failed 5 of 250 schedules: where no stranger can be reached, the check takes 30 s and more.
- **Chosen:** it is held for as long as a peer's answer is, 5 s after the quorum. None of the 250 fails, nor any moment of the test. A node whose check takes longer, and that is killed before it ends, still does not count itself.

## A majority hidden by peers behind NAT

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 200007075 | `ready_behind` | Half the disks were full. Most nodes had long held a block, and so had 18 of the node's 35 dialable peers. Its 7 peers behind NAT were a chance few, of which 3 had, so it counted 21 of 42. | A majority of the dialable peers is enough too, if over a third of all agree. |

The node is now unready at 41.8 s, where it was 47.2 s and was due by 46.7 s (simulated). Counting a tie as a majority would have mended only this seed: one more such peer hides it again.
Leaving out peers behind NAT would miss a majority that needs them. The third keeps a few dialable peers from deciding for a node whose peers are mostly behind NAT.

## An outage taken for a round trip

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 200026650 | `ready_behind`, `late` | A producer's dial began 2 s before a partition healed, and the round trip was counted from its first Hello. The bootstrap node's list of contacts was lost, and the retry was due only after 4.2 s. The bootstrap node stopped after 3 s, so the producer never met the only other node. | Either side of a handshake counts from no earlier than 0.5 s before its latest copy. |

Pings, the dial-back check and requests take their first timeouts from the same figure. A handshake with no repeats measures as before.
We did not count from the latest copy alone: a lone node repeats its Hello six times a second, and would take a slow path for a very near one.
An outage can still add 0.5 s, and lost Finishes still count. A path of over 0.5 s may be underestimated, as is one that slows down after its handshake.

## A header that stayed with its last keeper

| seed | rule | cause | change |
| --- | --- | --- | --- |
| 200022132 | `seq_reused` | Nearly all disks were wiped. One node lost its block file but kept the producer's highest header. It and the producer were behind NAT. Their common peers saw its `top`, but only a producer lists a header that has no block, so it went no further. | A node whose highest header has no block, held or awaited, sends it in a Record to peers that answer with a lower `top`. |

A recorder often gets a header just before its block, so a new header waits 2 s. We did not have every node list each higher `top`: that would cost Lists in a healthy network, and a false head could cause them.
Numbers that the producer signs before the header reaches it are still used twice, and are reported as conflicts.

## The last sweep

Of 8,500 fresh schedules at `240de43`, 28 failed: 11 with a late block or confirmation, 13 with a late start, and 4 with a block's mean upload. None gave a wrong answer or left a node stuck.
All 28 break the same rule at `15bbed6`, so the last fixes caused none of them. None was traced. The worst five are in `open_test.go`.
