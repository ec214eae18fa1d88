# The fixes of each release

The [changelog](../CHANGELOG.md) sums these up, and has the steps to upgrade. Each line has the words and limits of its day. Many have a page among the [bugs](bugs/README.md).

## After `977975b4`

- After a failover, a node that had lost one of its own pending blocks could refuse all new publishes, though the key had gone on without that block.
- A node with few peers could stay ready a second too long if one of them had just been cut off.
- Under an overload of small blocks, a node that was a little slower than the others stopped delivering. Producers now [pause for it](../docs/protocol/chain.md#overload). One that is much slower now refuses the pushes that its streams cannot reach, and goes on delivering.
- With over about 300,000 retained blocks, the garbage collector took up to half of a node's CPU. It now gets more room, so such a node [takes more memory](../docs/store.md#limits). `GOMEMLIMIT` still overrides that.
- A start could wait a second time for a block that its only holder corrupts.
- While an overload filled its sentries' uplinks, a validator got under a tenth of the blocks, and could not vote. Sentries now give it up to half of a full uplink.
- Disks that take 0.4 s for a sync carry over 20 MB a second.
- Large uploads could be refused for good among others. Up to six now wait in turn, for up to 6 s, before they get 429. So do chunked ones.
- Over a key's rate of bytes, smaller blocks kept large ones out. Several publishes that are over it now [wait in turn](../docs/protocol/chain.md#overload). `larkcast publish --stream` tries again after a 429.
- A client that sent its whole body before it read, as Python's do, could get a broken pipe in place of a 413 or 429.
- A path with an empty name gets 404. It was redirected, so `/v1/topics//batch` posted on the topic `batch`. A `voter` of all zeros gets 403, where the node's own key signed.
- A node that is given a later checkpoint no longer repeats its older blocks to a reader that has had them. It fetches the blocks that show this.
- A sentry that holds only its checkpoint's block no longer skips a lost one for which its peers wait.
- When votes filled half of their memory, a node could report late copies of delivered votes as lost.
- A node that loses all its contacts finds other nodes on its side sooner. An idle node wakes less often.
- Where about half of the nodes are cut off or dead, a start is less often ready in the minority, or unready in the majority.
- A node that does not list a producer could stay ready for too long if half of its peers had just joined.
- On jammed links, a node fetches the votes that it lacks from before the jam and after its first minute. A busy relay no longer holds up its own casts, or drops handoffs beyond 8,192.
- A starting node could become ready without an unconfirmed block whose only holder was short of CPU.
- Nodes that catch up from a few slow holders get different blocks from each, so four such holders are about twice as fast as before.
- A producer on a slow uplink no longer signs new blocks while its earlier ones cannot leave, which kept other nodes from getting ready.
- A block that all nodes had to pull came up to 8 s late once its nearest holders were out of budget.
- One short outage could hold a node's catch-up to about 10 Mbit/s for a minute.
- Lost requests for receipts could hold a producer's drafts for 10 s on an idle network.
- After a burst of loss or a suspension, a node could stop fetching missed blocks for as long as it limited its downlink.
- After every node has lost a run of a key's blocks, its later ones no longer stay pending for up to half a minute while those are sought.
- Votes that exceeded a policer on a node's downlink made its blocks up to 32 s late.
- Under heavy loss, a node with a full uplink fetched old votes too slowly, and did not serve those that only such nodes had.
- A starved voter counted up to a quarter of its votes as `vote_unacknowledged`, with the note `votes_unspread`, though they had spread.
- Votes that reached only contacts on their voter's side of a partition were lost unreported if those restarted. A busy node reported votes as `lost` that it then delivered.
- An expired sibling that a node has fetched for a reader is handed over. It could be held back, and end as a `gap`.
- A node that catches up on a fast link overflows it far less, and no longer turns pushes away for want of memory. Its peers read only the stripes that it asks for.
- A node whose disk takes 0.4 s for a sync keeps up with 20 MB a second, where it fell behind at 5.
- CometBFT: a transaction that has failed, and is sent again through a node that is cut off, is committed after the cut.
- A node fetches votes that it lacks until they are 20 s old, where it gave up after 5 to 8 s. So a short partition, heavy loss or a judge that is away for 15 s loses none. A judge is asked about a deferred vote for 19 s.
- Votes spread after clocks are set back and most nodes restart. A node copes with guards against UDP floods whose bursts are as small as 60 packets.
- CometBFT: a node that lags, is cut off or restarts neither withholds nor repeats transactions. Nonces that come from several peers at once keep their order. A relaunch from the same genesis file silences no validator, and one with a wrong clock signs sooner after a pause.
- A node that was short of CPU reported votes as `missed` that it then delivered, and some twice. It now reports a vote once it can no longer come, up to 30 s after its time.
- Streams got no `missed` for the lost votes of a voter whose sentries or contacts had all restarted since. Those nodes now forward its count, once they are upgraded.
- `Node.Close` reports the lost end of an empty stream though its connection has timed out.
- A rejected block no longer holds up the next accepted one, and only a few replicas store its body. If those are all away, a node that accepts the block has the note `body_missing`.
- A key that starts at a checkpoint is no longer stopped by a block that another branch has lost.
- Peers can no longer make a node take forged blocks of a key that was removed long ago.
- A replica beyond a sentry or relay no longer counts twice if it gets a new key during a publish, once that relay has upgraded.
- With trusted nodes in reach, two of them decide whether an expired sibling is a `gap`. A reader that took a short side branch does not get its blocks again after they expire.
- A key that is over its share gets the room of other keys' outdated blocks. A restart brings back no block that expired below the history. A reader of a side branch no longer waits for other streams' searches.
- A thousand readers of blocks, votes or bodies no longer stall their node's publishes or make it lose votes.
- Importing `serve` no longer puts `/debug/vars`, with the command line, on Go's default mux. `/metrics` has the same names, in the text format only.
- These are taken: comments and a missing last newline in `peers`, JSON with a byte order mark, `log_level` and `log_format` in any case, and days in a time, such as `retention = "1d"`. Nodes of `977975b4` refuse a network file with days.
- A node stays connected when a VPN comes up, and reaches a replaced sentry or bootstrap node through a gateway with a stale flow.
- A bootstrap name that hangs no longer delays the others.
- A key or token that Kubernetes' `fsGroup` has opened to its group no longer stops the start.
- Addresses in 240.0.0.0/4 and other reserved ranges are no longer told to public nodes.
- Messages show a network name's Unicode form where it may differ from another's.
- A node that shuts down cleanly tells its peers, so one node's restart after a [scale-down](../docs/operations.md#removing-nodes) needs no `force-ready`. Among three nodes, a lost packet no longer makes one unready.
- A peer's false head no longer keeps a start open on a busy chain. A dead node delays a gap behind sentries once, and not for each search.
- A stream or consumer without a place waits for a peer's answer about a newly listed key, and for one search for skipped blocks that may be fresh. Reading such a block gives `unavailable`, not `expired`.
- A full node no longer drops unread blocks for a consumer that is far ahead on another branch. If no peer has the headers that lead to its position, the node stays full and names the consumer.

## In `977975b4`

**Crashes and security**

- A node could panic when a subscriber left a topic, on streamed blocks as a sentry, on blocks with spans, or on two bodies with one short reference.
- A mistyped validator key, an oddly encoded proposal, a precommit below `initial_height` or the RPC's `dial_peers` could end a CometBFT node. Such a key also stopped the BFT example.
- A validator behind sentries, or its sentry, could give its address away.
- Anybody who reached the metrics port could stop publishes and votes.
- A peer could make an archive save a block that its judge had rejected.
- A key that shared another's first bytes silenced it, and a retired key could replace its expired blocks.
- Importing `serve` opened the profiler on the program's default mux.
- The example signer took an empty seed, and an edited `members` file a key that anybody can sign for.
- A peer could forge the proof that a node is reachable, and thousands of identities of one subnet drew more bytes than they sent.
- Most of a node's peers could extend a removed key's history at any time. After its hour, nodes that came since the removal can do so only when a node starts along with its older peers.

**Lost blocks and wrong answers**

- A confirmed block of a number that had expired on the other side of a partition never reached the readers there.
- After a reset under the old name, a peer with the old history let an old acknowledgement release unread blocks.
- Removing a key could delete or strand its confirmed blocks and siblings.
- A confirmed or accepted version could fail to spread: with a corrected label, between runs of rejected blocks, at a reused number, beyond 48 versions, or behind another's fingerprint.
- A publish could be confirmed above lost predecessors, by a restored node that had not synced its folder, or on receipts that a bootstrap node had invented.
- A retry could make a second block after the retention, a failover, a checkpoint, a rejection or a step of the clock, or with `--exec`. The retry of a confirmed block could get `expired`.
- A position without a lineage could skip or release unread blocks, and a consumer below its node's history kept nothing.
- A reader could miss a sibling on a new node, or get neither a block nor a gap after a long partition.
- Expired blocks came to readers again after a node's return, a restore, a restart or a longer retention.
- A backup that ran across a compaction could lack blocks. A slow scan now finds blocks that rot unread.
- A node was ready with a hung disk, on the word of a cut-off minority, or without blocks that its failing judge kept out.
- A reader got a gap though an archive had the blocks. An archive that is down now delays a true gap by up to ten minutes.
- An encoded form, or half of a crashed builder's output, could be published as the block.
- After a change of producers, a node that had been away could lack room for blocks that its peers held. It now takes a closed history whole if that fits.
- A clock that was set forward while a node ran made its blocks seem old after a restart, so that a reader could miss a sibling.
- A confirmation left out the predecessors below two lost versions, and a false age made nodes skip a live block.
- A key could hide a sibling behind another's short name. After a fork, positions grow by up to 49 bytes. 240 versions of a number spread, up from 48.
- An open guard signed a number again after its record was rolled back.
- A node could become ready in a large minority, or before its peers had called it after an early restore.
- A node could stay ready without blocks that a narrow majority held, if it had many contacts or knew too few of the holders.
- A start on the word of ready peers or sentries missed a partition that began in its last 3 s. Such a start now takes a few round trips more.
- A node was briefly unready for old blocks that most of its peers had only just fetched.
- A sibling that expired unread on its reader's node gave no gap, and a full node released unread blocks for a position on a younger branch.
- A lineage was accepted beside another hash, and 17 long absences of a node gave its readers a needless conflict.
- A producer that was listed after a node's start, or during a stop, gave new streams a gap, and false `ambiguous` and `lost_block` answers. New streams and consumers now wait for its place, up to 10 s.
- A start went on without a confirmed backlog of over 256 MiB, or after a restore on a tight disk. Such starts now take longer.
- Streams ended in a gap for blocks beyond a retired key's end.
- A reader that had a block as `rejected` missed its corrected label on a node without that judge.
- A sibling that came and expired while its reader's node was away gave no gap. It does once most of that node's contacts have this release, and know that it was saved.
- A reader whose branch was lost never got the other one, if that ended at its node's checkpoint.
- After a fork, a new stream or consumer began before its node's checkpoint. The siblings from before that are now marked `possible`.
- A checkpoint of another network could keep a node from fetching blocks that it had skipped.
- A sentry's checkpoint could make its validator call fresh blocks `expired`, and begin a new stream or consumer above them. If the node holds an earlier fresh block, they now wait for those, or get a `gap`.
- A node that lacked a key's first block gave a checkpoint that no node would read. Those that you have stored now work.
- A lost block that was published again gave false conflicts to a reader that was ahead of its node.

**Hangs**

- One key's rejected or deferred blocks could keep a node unready, or stop that key or a reader.
- With a long history, consumers, resuming readers, a replacement or a missing parent froze a node for up to 40 s.
- One key's slowly served blocks could hold up a start for hours, and a `JudgeBlock` that hung froze its node.
- In a very small network, two nodes could stay apart while their only common peer was away.
- After a replacement below a node's checkpoint, one stream fetched the earlier blocks one a second, and held up all replays.
- A disk could fill with blocks that nobody needed.
- After a long stop, a full node made no room from keys that had gone quiet, and stayed unready.
- A block could stay pending for good, and a guarded key stuck at an older checkpoint.
- A dead name server, a paused signer, judge or primary, or a frozen node could hold a call for minutes.
- A slow judge, a slow signer or a streamed publish at its rate limit could fail at every try.
- Validators fell behind if their sentries' uplinks carried the chain only together.
- Publishes stayed pending where only validators behind the same sentry could confirm them, or where a producer behind NAT reached too few nodes with room on their disks.
- Predecessors below every checkpoint delayed a confirmation by minutes, and hundreds of deferred blocks buried a slow judge.
- Two joiners whose only bootstrap node died at once never met.

**Topics, streams and CometBFT**

- CometBFT transactions could be committed again after a restart, come out of order, or be stranded.
- A CometBFT chain could stay halted after a partition or with large vote extensions, and crawl without its full nodes. Its blocks over 16 MiB are now broadcast.
- A full sentry, a relaunch, a dead RPC server, scarce snapshots or old positions could shut a CometBFT node out. Its `Start` and `Close` could hang, and its count of peers was wrong.
- Posts were lost on a ninth topic, behind deferred messages, after an outage and among rejecting subscribers. A repost did not cross relays, and a rejected message could come twice.
- Streams and answers could be cut short or hang, and a failed request ran many times.
- A live service was said not to exist while its providers restarted, or beside old nodes.
- The topic brought back transactions that had failed in their blocks. A distant node did not catch up, and one could stick after a later round pulled it out of its commit. Other programs that sync by streams can call `Node.FavourStreams`.
- A stop cut off closed streams, small writes to waiting streams closed their connection, and a service's early answer was held back.
- A refused handshake failed its dial at once. Among concurrent dials, one could get `ErrAborted` from a service that writes and closes without reading.
- A CometBFT node that lagged or had paused offered committed transactions to each new peer, and one that had restarted took them. One that was slow to check a post took it after its block. A validator whose clock was over 5 s off was in no commit.
- A reader that had all the bytes of a closed stream got an error in place of `io.EOF` once the writer had stopped. A stop now waits for a stream's end too.
- `Node.Close` could return nil for a stream that never arrived, and `ErrUnacknowledged` for one that a peer had read before it stopped, or whose receipt was lost.

**The API and the command**

- A signer's timeout was blamed on the disk, and a slow, steady reader was cut off.
- A guarded key could not sign under the systemd unit, and a new `follow` could not resume on an old node.
- `publish` lost the block of a quiet builder, read `--spans` too early or refused its byte order mark, and could fail without saying that its block was confirmed.
- The status was silent on damaged blocks, a late sibling reordered a replay, and the pool took twice its memory.
- A producer took more memory for each retained block than stated, and `follow` ignored a signal while its pipe was full.

**Votes and links**

- A limit on a link outlasted its cause, which throttled blocks and lost votes. Blocks stalled behind shallow queues, policers and guards against UDP floods.
- Votes were lost while a judge deferred them or was down, and a sentry could acknowledge one that it then lost. Readers were not told of some losses.
- Busy processors did not hold producers back, several producers could take a node over 512 MB, and abandoned drafts broke the bound on upload.
- A node that restarted on full processors or a full downlink lost votes. It now [fetches them for up to 20 s](../docs/protocol/votes.md#starting), so they can be that old when it delivers them. So does one that falls behind for want of CPU. Nodes keep up to 66,000 votes for that. Any node now takes a vote that it fetches for 8 s.
- A node that is short of CPU [puts off](../docs/protocol/lag.md) routine pings, and after a restart lets its old peers return a few at a time.
- One loud voter could keep the judge from all others.
- A sentry took its validators' votes though its judge was failing.
- Catch-up after a partition could take over 10 s on a link that had room. Relays could exceed the bound on upload as a partition began, or by a half-sent stripe.
- Crowded shared links collapsed. In a jam, votes now go in fewer packets, and can come up to 20 s late.
- Reordering slowed a downlink, and one that had recovered stayed slow for a block.
- Heavy jitter that reorders packets made a fast link read as about 4 Mbit/s, which delayed blocks and lost votes. Less jitter made a slow one read a quarter too low. An uplink needs upgraded peers for this.
- A sentry and its validators lost the votes of a short outage, and readers were not told of votes that a wrong clock dropped.
- Large streamed blocks made the plain one before them late, and a mass restart broke the bound on a block's mean upload.
- Votes stopped after all clocks were set back. The last three bits of a vote's time now count such steps. Such a step also gave readers `missed` for votes that they had had.
- Nodes with one `node.key` took each other's votes, a slow judge lost quiet voters' votes, and nodes that had just joined did not notice a jam.
- A node behind a flood filter tripped it again while it caught up.
- The only holder of a backlog sent spare stripes before those that nobody had, and a node waited for a push that had ended.
- A downlink that had recovered could keep its old limit, and so lose votes.
- A node whose holders died in mid-block waited up to 5 s for them. One that started cut off did not count the votes that it had missed.

## In `f7e2ce67`

- The last shreds of a block waited for each dead holder in turn, and a push could hold up a nearly whole block on a slow link.
- Nodes that started together on a fast chain could wait seconds for each other's newest blocks.
- Thousands of nodes that started together could keep the bootstrap nodes from finishing their handshakes.
- After a mass failure every node pinged its whole table at once, which delayed blocks on busy machines.
- Bootstrap nodes of a small network that started together could keep the reach `unknown`, so that one or two relayed for all.
- Lost votes that had reached few nodes were in no counter of most others.
- While only a few nodes had room on their disks, a confirmation could take over 30 s.
- Many joiners that could not reach each other got only 64 KiB a second from idle holders.
- A busy relay could crash when it topped up a block whose shreds it had freed.
- A block was confirmed though a predecessor had no copy, if that had been replaced, was missing on the producer alone, or lay below a replica's checkpoint or a replaced or missing block. The fix needs the producer, its sentries and the replicas upgraded.
- A reader that had taken a sibling before its parent never got that parent from a node whose checkpoint was at or above the sibling.
- A key got nothing confirmed if its node or sentry had begun at a checkpoint above a lost block.
- While a stream waited for an old block, its node could fetch again the blocks that it was pruning, and fill a small disk.
- A node took up to 1.3 GB of memory while its uplink stayed full, and up to 680 MB with its API at the limits. Both now fit the stated 512 MB.
- With over 1,024 deferred votes, a node asked its judge again without any pause.
- A guard used up a number when its signer returned a false signature.
- A stream got a `gap` though a contact of one of the node's peers kept the blocks.
- A reader that was away while a sibling came and expired was not told of it. It now gets a `conflict`, which may have `last`, and the block if a peer keeps it.
- A confirmed replacement of an old number never reached the nodes that had pruned that number, or joined after it.
- Over the network's capacity every vote was accepted, and many were then lost.
- A vote that mute relays swallowed was lost unless a peer asked its voter for it in time.
- Behind a sentry, a pending version that peers held could be called lost. A sentry's checkpoint above a lost block stopped its validator's key.
- A loud voter whose uplink fell to a twentieth lost votes, and after a deeper fall it went on accepting more. One whose relays are all over 180 ms away can now no longer fill its uplink with votes, and the only relay of members behind NAT refuses casts sooner.
- Counts of lost votes were too high after a late listing or a cut in one direction, and too low behind a single peer.
- A node missed votes that took over 70% of its downlink, though they fit beside the blocks.
- After a power loss a voter could report no lost votes. It now counts the event `votes_owed_unknown`, by the new file `running`.
- A sentry whose last contact had died refused its own casts.
- A removed producer's confirmed block stayed excluded if one of its replicas had died.
- A rejected block that other nodes had confirmed stopped its producer's stream. It now comes as a `rejected` event once an accepted block follows it.
- A fifth version of a number could not be read by its hash, even when a neighbour held it.
- A stream of expired blocks could hold up other streams after it had closed, fetch 150 MB ahead, or pause for five minutes on a tight disk.
  Only a stream with neither bodies nor a consumer still pauses.
- After every disk was lost, `start`, a new consumer and `/v1/checkpoint` left out a producer that had yet to publish, and later got a `gap`.
- A false acknowledgement inside a hole released unread blocks.
- A consumer could keep a full store full: when it stood ahead of its node, acknowledged only a gap, got a late version of an early block, or lacked a block of over half a small store.
- A node whose link worked only for moments stayed ready, however far behind it was. So did one that heard only a peer which could not hear it.
- A new node took an honest producer to be over its rate if a minority gave the backlog too low an age.
- One forged Hello could make a node behind NAT call itself reachable.
- One producer's backlog at a slow holder kept other producers' blocks waiting.
- A node on a slow link that restarted under full load lost votes, since it asked for more than the link carries.
- A restart forgot peers that were met briefly or before any quorum. The new file `acquaintances` keeps them.
- After a failover or a lost disk, a confirmed block could be passed over, and its repeat could fail.
- A reader that had accepted a `gap` could miss a block of it that was replaced or published again.
- A checkpoint above a lost block could keep its key from naming the loss, and so from confirming any more blocks.
- Behind a sentry, a block that peers held could be called lost, and the retry of an expired block stayed pending.
- A producer's only contact could invent all receipts. It is now believed only if it is a sentry or bootstrap node. A sentry that got a new key could count as two replicas.
- A key that was listed on a disk too small for its history could publish nothing.
- A node could turn unready for a sibling that its peers had only just got, and its status blamed a network file that retired a key at a sibling.
- A replacement of a number that had left the peers' retention stayed pending. It now ends with `expired`.
- A retry with neither `seq` nor an ID made a second block after a lost disk, when it overtook its first try, or while a later answer went unheard.
- The answer to `wait=0` read "context deadline exceeded". `go doc` did not show the fields of `SequenceError`, `AmbiguousError` and `LostError`.
- What a shaping queue such as `tbf` dropped without telling the sender was not counted. The drop cause `host_queue` now counts all that the host's interface queues drop.
- Of two nodes with one `node.key`, one could keep the other from all its peers for seconds, so that it lost votes.
- A timer that kept setting itself for the same instant stopped the node. It is now slowed to once a millisecond, logged, and counted as `timer_loops`.
- Pacing and the traffic counters took IPv6 headers for 20 bytes shorter. On macOS a full interface queue counted as `send_error`, and is now `kernel_queue`.

## In `92772d5`

### Lost data

- A read error, or a volume that was away for a moment, made a node delete or empty intact files.
- With `lock` removed, two nodes could share a data folder, and two guards could sign one number.
- A block could be confirmed while no other node had the replacement before it.
- A confirmed rival of a removed key never reached half of the nodes. Behind two sentries its confirmed blocks could be excluded.
- Accepted votes were lost when a voter's only reachable peer died, when its link or its sentry's failed, beside one slow node, in bursts, and at a stop. Those that are still lost are counted.
- A node that restarted together with its neighbours, or on a slow link, missed votes of its window. A hostile relay could confine a voter's votes. Votes that passed during a pause, a cut or an overload were not counted.
- A confirmed block left the chain when its key built on another version: after a conflict, a lost disk, a checkpoint or an idle spell. A block could be both confirmed and replaced.
- Peers or a sentry that had begun at a checkpoint made a node give up young blocks. One peer's false age took a block out of the window.
- Nodes that had missed a long history never took its next block. A removed key's blocks did not reach nodes that restarted or joined together.
- A consumer lost rivals that were saved after its acknowledgement. Acknowledgements that were cut off `consumers.log` were forgotten.
- A block was confirmed with no other copy: when another branch had a block with the same bytes, when it had been pending for over an hour, and in a network that was begun again in old folders.
- A standby could replace a confirmed block on one peer's objection. A retired key's confirmed replacement or rival did not reach nodes that joined or had been away, and `heads` named the wrong version.
- Votes that the other side of a partition missed, or that died with their voter, were not counted. A voter that no peer listed accepted votes that went nowhere.
- After a failover a confirmed block left the chain: for an earlier replacement that had not spread, by the votes of one site's validators, and when a validator started just after a heal.

### Wrong answers

- With `confirmations = 0`, the only bootstrap node got ready while cut off from the peers that it remembered. After a restore it could sign a number again.
- A confirmed block was called lost while peers held it, and the advised `replace` forked history. After a restart, `replace` was accepted for a confirmed block.
- A late retry brought back a replaced block. After a failover a key built on a version that had been replaced or had failed.
- A guard around the node's own key was ignored, a standby skipped its judge, and a removed key in `Config.Signers` was its own witness.
- A stream was told to skip blocks that a peer held. One lying contact could make a node skip blocks. A stream across an evicted history got no gap.
- A minority got ready, and signed a number again, when addresses moved, bootstrap names did not resolve, or a sentry counted its own validators or did not list their keys.
- A node stayed ready when it was cut off during its start, when it took an honest producer for over its rate, and when it could not save its own blocks.
- A refused publish, or a refused change of members, consumers or a guard's record, took effect after a restart.
- One request ID made two blocks after a checkpoint or a lost disk, and so did a retry without one just after a hang-up. `publish --label` could sign other bytes than it was given.
- A stream got a gap for blocks that a validator behind a sentry, a peer with a failing disk or one that had not evicted them still had. Removing a validator ended the streams on its sentry. Nodes that missed expired blocks together gave no gap.
- A key's expired blocks were called lost behind a new sentry, when peers had a hole at their base, and for good after an eviction.
- A node behind NAT counted itself in a majority, and neighbours on one private subnet made a quorum. A validator stayed ready while its sentry was cut off.
- The repeat of a confirmed publish got `rival` or `wrong_seq`. A retry made a second block while earlier ones were being fetched, or after a fork, and a failed one got another node's block.
- A restart or a crash let a removed key publish again. A stream ignored the checkpoint of a key that was listed after the start. A key that was set while it was retired ended up in no list.
- The status was wrong about pending blocks after a restart, a backlog that waits for room, a full disk that had room again, and a producer's rate after a lower limit.
- A replay was out of order across producers after a pause or many restarts.
- Some changes of the network file were never read. A wrong `retired` entry cost joiners a block without a word.
- A stream got a gap when blocks moved between peers during its search, and when a sentry restarted, served many producers, or had a validator with a failing disk.
- Half of a bootstrap list that mixed IP families made a quorum, and so did neighbours that passed for a proxy's callers. A replacement at the base of a history gave a false conflict.
- `larkcast publish` called a block refused that it had published, if the key was removed before the retry. A full disk gave 500 for a change of members. Evicted blocks came back after a restart.
- A replay delivered a dead branch of two or more blocks in place of the confirmed ones. A stream now [prefers the longest branch](../docs/delivery.md#conflicts).
- Both sides of a partition had a quorum of a bootstrap list that mixed dual-stack names with other entries. A replica that got a new key counted twice.
- A dropped vote was counted for each of its copies, and again once its voter was listed. Votes that came too late only to be relayed are now `vote_too_old_to_relay`.
- A queued publish got `busy` in place of `not_ready` after a pause. A validator that was short of receipts had no `few_peers`, and a stream that waits for room had no note: it is `stream_needs_room`.

### Crashes, hangs and security

- A node died when the reader of its log exited, and stood still when that reader was slow.
- Clients with no token could stop a node from saving, or hold its ports. Requests within the limits could take gigabytes.
- Strangers could prolong a start, keep a missed block away, or stop a validator's confirmations. One contact could keep every joiner unready, or invent all receipts beside an honest one.
- A minority of peers could extend a removed key's history without limit, and a restart renewed what its accomplices may add.
- After a replacement and a restart no block was confirmed again. Polls of a pending publish used up the room for publishes. A producer never learnt that its peers rejected its block, and a judge was never asked again.
- A key was stuck on a block that peers refused beside another version, and a standby could not replace one that they refused. One full sentry stopped all confirmations.
- One stream from an old position made its node fetch a whole archive, refuse live blocks, and be unready. Later blocks could fill a disk, and keep an earlier one out.
- Strangers could use up a node's budget for answers, stop a start with false heads of many producers, and have forged headers verified without end. Replayed manifests kept live pushes out.
- A silent signer stopped all votes and other keys' publishes, and its stale drafts went out later.
- A node did not start on a full disk, and did not make room after a restore or a long stop. Its reserve drained while another program kept the disk full.
- A restarted holder or sentry served almost nothing. Several causes of blocks that came after 10 s are mended, and a replaying peer or a partition no longer makes a relay exceed its bound, apart from the known issues.
- Raising a rate limit stopped a producer, and lowering one stopped catch-up. Each restart gave a key a new burst.
- `/metrics` answered 500 with two notes of one code. `status --wait` and `follow --out` could hang.
- Port mapping ignored the lifetime that was granted, and left mappings behind. Session keys now come from `crypto/rand`.
- Nodes never met, and validators never got ready, if a bootstrap node or sentry was listed by both IPv4 and IPv6. A network did not start if every node had lost its store and had a damaged `peers` file.
- A stream got neither block nor gap: at a block that was deferred until it expired or rejected below the base, in a full store, and when a sentry had over 256 searches.
- Compaction could fill a small disk, and a standby could stop pruning. The manual's restore recipe did nothing for a node that had stopped.
- A voter hung when its only sentry stopped. A sentry relayed only about five confirmations a second. A slow bystander, or a downlink that had recovered, made healthy voters refuse casts.
- An acknowledgement of a gap, or one ahead of a restored node, kept the disk full. Old blocks that another stream had fetched kept a consumer from its next one. With many consumers, acknowledgements got 507 on a full disk.
- A block stayed pending if peers held four versions of its predecessor with the same bytes. One stayed unsaved behind a rival that only a forger offered.
- A start waited for dead peers while other blocks came. Sentries that had swapped addresses, and a moved neighbour of a node behind NAT, were not dialed again.
- A producer in a crash loop exceeded its upload bound. A relay dropped stripes at `beta = 1`. In catch-up, one lost request held the earliest block back.
- All kinds of API request at once took 800 MB, and many requests for one large consumer 2 GB. They take about 470 and 220 MB, apart from the known issues.
- A start that waited for a full share gave its consumers no gap. A download was cut short when a compaction moved its block.
