# The changelog of the first seven releases

It has the steps for an upgrade from each. [The changelog](../CHANGELOG.md) goes on from there.

## Seventh release (`977975b4`)

### To upgrade

**Operators**

- With three or more producers, retired ones included, give a node [three times the room](../docs/store.md#sharing-the-disk) that the busiest needs. A removed key keeps its blocks until they expire.
- [Retire](../docs/operations.md) a stolen key. With an accomplice, one that is only removed can go on for an hour, and for one more at any later time.
- A judge, signer or service on a loopback port needs `trust_local_users`. Move it to a Unix socket if you can.
- A key in an outside signer gets a head start only with `sign_hints`. Set that if the signer answers hints and outlines promptly.
- After most of a network has gone at once, a node that restarts needs `larkcast force-ready`, for up to an hour. That command now fails while the peers show that the node is behind.
- A producer behind NAT that has known two reachable nodes needs two to confirm a block.
- `/readyz` also fails once a judge has failed for 10 s, and while another node with the same key has all of its sessions.
- `larkcast publish --stream` refuses a pipe. Write `--stream --exec 'builder ARGS'`. `--exec` runs in bash, whose `echo` expands no backslashes, and fails if any part of a pipeline does.
- The profiler's named profiles, such as `heap`, no longer take `seconds`. Compare two with `go tool pprof -base`.
- A node with only one contact needs `down_mbit` if it is behind a flood filter.
- A network of one node takes 3 s to restart, since it listens for callers.

**Applications**

- A position without its `lineage` is refused. Store the lineage. For a row that has none, give `unknown`, and retained blocks come again, marked; or `skip`, to pass over all before it.
  Earlier nodes refuse both words, so upgrade a reader that has such rows together with its node. In Go, replace `Resume` and `CursorAt` with `ResumeFrom` and `CursorFrom`, and give `AckBlocks` hashes.
- A position, cursor or consumer from before the sixth release gets the retained blocks before it once more, as `possible` siblings. A reader with over eight side branches may get the oldest again, marked too.
- `ambiguous` has more causes, and then no `earlier`: an expired `seq`, a retried ID after a failover or a restore, and a publish with neither for an hour after a checkpoint. It is no success. Send `seq` set to `next` to make a new block.
- A publish above a predecessor of which no copy is left gets `lost_block`. If that lies before the node's checkpoint, `larkcast force-ready` goes on without it.
- `missed` on a stream of votes also counts those that the node lacks, and is an upper bound.
- A program behind `--serve` must answer with a `Content-Length` or in chunks.
- A form is refused unless it is a block with `spans=true`, and so is a body on `DELETE /v1/members`.
- In Go, check each validator with `CheckKey` before `SetMembers`, read blocks for peers with `OpenHeld`, and name your services in `Config.Services`.
- CometBFT sends transactions to each peer, as on its own layer, which [takes more upload](cometbft-transactions.md#cost). A relaunched chain needs [empty stores](../docs/cometbft.md#in-your-chain).
- The record of requests keeps digests of IDs. If you go back to an earlier release, it answers a retry by ID with `ambiguous`.
- `Node.Close` waits up to 2 s for peers to read closed streams, and returns `ErrUnacknowledged` if one may not have.
- A `gap` can lie behind your position, for a sibling that expired unread. Accept it like any other.
- Leave room for longer lineages: 150 characters after a `rejected` event, where 130 was the most, and 1,600 after forks, where it was 1,500.

### Fixed

Panics, and leaks of a validator's address. Confirmed blocks that missed readers after forks, checkpoints and the removal of a key. Retries that made a second block, and starts that ended too soon or hung.
Lost votes on limited links and busy processors. Lost posts and streams, and repeated CometBFT transactions. The journal has [the list](fixes-by-release.md#in-977975b4).

## Sixth release (`f7e2ce67`)

### To upgrade

- **Upgrade readers before the nodes of keys that can fail over.** Such a node no longer polls its peers for the branch to go on from, so a confirmed block is more often a sibling.
  1. Have each reader [take `sibling` and `rejected` events](../docs/api.md#following-blocks) and store their positions, as `consume.py` now does. That works with old nodes too. A reader that ignores them still gets a `conflict` for every other version, and must fetch it by hash.
  2. Upgrade the nodes that readers use, and `larkcast follow` with them. A script that reads its lines must look at `event`.
  3. Upgrade the other relays and the sentries, and last the primaries and standbys.
- `lineage` is now opaque text of up to 1,600 characters, and cursors are longer: widen any fixed column. What you have stored still resumes, but old nodes refuse the new forms,
  so upgrade together all the nodes that one reader can move to. If a key has forked, its reader's first resume repeats all its retained blocks, each as a `sibling` with `possible` set.
  So does a cursor's, on a node that lacks the 24 blocks before it. Have readers record the hashes that they take for one retention before you upgrade their nodes.
- Fetch by hash any block that an old node named in a `conflict` and that you still need. If the version that the reader took in its place is lost, the new node sees no fork.
  It then hands the block over only if it knows of another fork of that key, or to a consumer or cursor within 24 blocks of the lost branch's end. Cursors of the first release, and positions without a lineage, never get it.
- To accept a `gap` by position, also store the gap's new `lineage`. Without it a lost block that is published again does not come.
- In Go, `Lineage` is a string and no longer a `uint64`. Convert one that you stored as a number with `larkcast.Lineage(fmt.Sprintf("%016x", n))`, and use `""` for unknown.
  `BlockStream.Next` also returns `EventSibling` and `EventRejected`.
- Acknowledge cursors, or positions with their `lineage`. Without one, a consumer keeps its blocks from a fork on until each version has been acknowledged. `AckBlocks` works as before.
- An HTTP client that publishes the same bytes twice, such as empty blocks, must pass `seq` or `request=ID`, or it gets 409 `ambiguous`. So must a Go program that does so across a restart.
  A new ID always makes a new block, and so does each run of `larkcast publish`: to repeat one, pass the `--seq` or `--retry` from its error.
- `rival`, `ErrRival` and `RivalError` are gone. Such a publish now succeeds: look at `siblings` in its answer, or at `Publication.Siblings`.
- Two publishes of one `seq` on two nodes can both succeed, and `replace` no longer refuses a confirmed block: it adds a sibling. To fence a key, put it behind a [guard](../docs/chain-guide.md#guarding-a-key).
- With `confirmations = 0`, a node that has no bootstrap address but its own now waits for most of the nodes that it remembers, like any other. Start them too, or run `larkcast force-ready` if they are gone.
- A producer behind NAT that reaches only one peer must list it as a bootstrap node or sentry, or its blocks stay pending.
- `Draft.Forwarded` and `Publication.Answer` are gone. Reply to your client directly, and set `Draft.Retry` on drafts that have no `RequestID`.
- If your own Prometheus queries use these series, change the metric's name and keep the label. The shipped alerts need no change; import the dashboard again.
  `larkcast_drops_total` for `slow_vote_reader` and every `vote_…` but `vote_request_limit` is now `larkcast_dropped_votes_total`, and for `log_line` it is `larkcast_dropped_log_lines_total`, with no label.
  `larkcast_events_total` for `…_bytes` is now `larkcast_event_bytes_total`. `larkcast_head_seq` has the first 1,000 producers by key: read others from `/v1/status`.
- Remove bootstrap and sentry addresses that have an IPv6 zone, such as `[fe80::1%eth0]:7400`. The zone was ignored, and is now refused.
- Watch the drop cause `vote_unacknowledged` beside `vote_not_spread`. It takes over the votes whose fate their voter does not know.
- Upgrade loud voters first. Over 12,000 votes a second they now get `busy`, and old ones still cause shedding.

### Added

- [Known transactions](../docs/head-start.md): with `Draft.Known` and `Config.Pool`, a node is sent only about what its mempool lacks of a block. A sidecar names them with `publish --spans` or `?spans=true`. `--pool-mb` or `Config.PoolSize` gives a node a pool of its own, which topics, `POST /v1/pool` and `Node.AddToPool` fill. The gain begins once three quarters of the nodes are upgraded.
- [A streamed publish](../docs/head-start.md#a-streamed-publish): `Node.Begin`, `?stream=true` and `publish --stream` send a block while it is being built. `publish --exec` runs the builder, and publishes nothing if it fails. Nodes with a judge of blocks gain once `judge_unsealed` is set.
- [Urgent votes](../docs/protocol/votes.md#urgent-votes) reach the other voters ahead of the rest: `Ballot.Urgent`, or `?urgent=true`. A key that votes promptly on each block needs no flag, and loud keys cannot take that way from quiet ones. Votes that come in bursts take far fewer packets, and a relay that swallows votes is [found and replaced](../docs/protocol/votes.md#the-relay-set).
- The module `cometbft` runs an [unmodified CometBFT](../docs/cometbft.md) with Larkcast as its only network.
- [Topics](../docs/topics.md), on which any node can post: `Node.Post`, `Subscribe` and `Messages`, `/v1/topics` and `/v1/events/topics`, the settings `topics` and `judge_topics`, and `topics` in the status.
- [Streams between peers](../docs/streams.md): `Node.Dial`, `Listen` and `Providers`, and over HTTP a request and its answer, with the settings `services`, `serve` and `archive`. Their traffic has the class `streams`. A dial to an earlier release gets `no_service`.
- `retention` in the network file [keeps up to 24 hours](../docs/store.md#changing-the-retention) of history. Upgrade all nodes first: earlier releases refuse the key.
- `vote_capacity` in the network file sets [the limit on all votes together](../docs/protocol/votes.md#overload), which stays 12,000 a second by default. Upgrade all nodes first: earlier releases refuse the key.
- `larkcast node` can [call the application](../docs/sidecar.md) over local HTTP, to judge blocks and votes and to sign them behind a guard. With that come `larkcast create-guard`, the note `judge_failing` and 409 `signed`.
- `Config.Judges` judge in batches and in parallel, and may be slow or fail. `JudgeBlock`, `JudgeVote` and `ValidateVote` still get one call at a time.
- The application can [ban a peer](../docs/sidecar.md#banning-a-peer) for a time: `Node.Ban`, `/v1/bans` or `larkcast ban`.
- The package `serve` gives a node inside a Go program [the HTTP API and metrics](../docs/sidecar.md#the-http-api-in-a-go-program).
- A cast can [wait until a peer holds its votes](../docs/api.md#votes): `Node.Cast` with `Ballot.Wait`, or `wait` over HTTP. Behind sentries that needs one of this release: upgrade them first.
- `unread`, `seconds_without_peers` and `seconds_without_census` under `votes` in the status, with their metrics.
- Streams hand over [every version of a number](../docs/delivery.md#conflicts), as `sibling` events.
- The note `block_stranded`, which [the alerts](../deploy/alerts.yml) know. `own_block_rejected` also names a block that was confirmed.
- `larkcast follow` prints siblings and rejected blocks, and `--out` saves them as `PRODUCER-SEQ-HASH`.
- A node whose event loop [stalls](../docs/operations.md#when-a-node-stops-answering) for 10 s logs the stacks of all goroutines.
- `/metrics` has every cause of a drop and every event from the start, at zero.
- With `CAP_NET_ADMIN`, a node gets its socket buffers whatever `net.core.rmem_max` and `wmem_max` are.

### Changed

- On machines that are short of CPU, a storm of votes [gives way to blocks](../docs/protocol/votes.md#short-of-cpu) at relays too, and causes no repairs. Votes are then accepted for 8 s, and delivered for 19 s. The status has `votes.starved`.
- A calm network pushes a [smaller surplus](../docs/protocol/push.md#the-last-hop), and [full links](../docs/protocol/push.md#full-links) draw no extra copies, from the first block on. Where their queues are shallow, blocks take longer for it. A block after 20 s without one is repaired about 0.2 s later.
- While relays can be trusted, a large block goes through the [few that pass it on soonest](../docs/protocol/push.md#choosing-delegates), in less time and fewer sends.
- Catch-up takes [what the downlink has to spare](../docs/protocol/pull.md#rate), oldest first, and delays live blocks less. The only holder of a backlog sends less of it twice.
- A node catches up faster on a link that live blocks and votes nearly fill, or whose rate is not declared. Its live blocks are delayed less.
- A producer that restarts resumes the push of each young block, and sooner.
- When producers together publish more than the network carries, [publishes wait and then get `busy`](../docs/protocol/chain.md#overload), and accepted blocks stay on time on most links. That needs most nodes upgraded.
- Drafts that wait [share their syncs](../docs/protocol/chain.md), unless their key has a guard or a remote signer. A failed sync refuses them all.
- Peers report what arrives, and a node [slows to what its uplink delivers](../docs/protocol/link.md#limits), in all or on each flow. It finds a policed downlink too. One behind a UDP policer no longer needs `up_mbit`, once most of its peers are upgraded, and has the note `uplink_limited`. The link's rates are remembered across a restart.
- A backlog of small blocks is fetched about ten times as fast on a long path, from nodes of any release.
- Large blocks are coded, hashed and written on several threads, and `Draft.NoCopy` spares the copy of a body. In a small network on one site, a producer sends spare parity only when it is needed.
- A removed producer's blocks are taken on one holder's word, for an hour. One accomplice can therefore [extend it](../docs/threat-model.md) that far. Retire the key for an exact end.
- 48 versions of a number spread unasked, up from 4. The note `too_many_versions` names a number that has reached that. A read of an unknown hash answers 503 while the node asks its peers, where it answered 404 at once. Try again.

### Fixed

Blocks that were confirmed above lost predecessors, and siblings that readers missed. Consumers that kept a disk full, and memory beyond the stated limit.
Lost and miscounted votes, and slow starts of large networks. The journal has [the list](fixes-by-release.md#in-f7e2ce67).

## Fifth release (`92772d5`)

Fixes only. Wire protocol 3, the store's format and the API's version stay, and data folders and cursors of earlier releases open whole.
The [known issues](../docs/known-issues.md) list what is still open.

### To upgrade

1. Restart the nodes [one at a time](../docs/operations.md#back-up-restore-and-upgrade), sentries before their validators. Nodes of `87fee5a` skip the new messages and fields, and count them.
2. List each bootstrap node once, or once in each IP family, and drop entries of a family that no node uses: they count as nodes, so a new network would need `force-ready`. A name that does not resolve now counts as a node that has not answered.
   Let nodes send UDP from random source ports: that is how a peer proves that another is reachable.
3. Handle two more answers to a publish. 500 `unknown_outcome` (`ErrUnknownOutcome`) means that the disk died and the block may yet appear. 429 `busy` also comes
   when `wait` runs out before the block's turn. `ambiguous` has no `earlier` if the first try may lie before the node's history, and a publish with a `seq` can get that too.
4. Give each key once in `Config.Signers`. A signer for the node's own key is now used, and `JudgeBlock` also sees blocks of the node's keys that come from peers.
5. Allow a stop 7 s: a node first sends the votes that it has accepted.
6. Take [the alerts](../deploy/alerts.yml) again. They know the notes `block_withheld`, `own_block_rejected` and `votes_missed`, and spare a network of one.
7. List a new voter on its sentries first. A voter that no upgraded peer lists, or whose clock none shares, now gets `busy`.
8. To go back to `87fee5a`, remove `members` and `members.expected`, and set the members again. That file now says when producers were removed.
9. If you back up running nodes with `cp -a`, change to the [manual's `tar` command](../docs/operations.md#back-up-restore-and-upgrade). `cp` can skip a file that is being replaced, and such a copy may not start.

### What the fixes cost

- The first start of a new network takes 5 s longer, and so does that of a bootstrap node with an empty disk. A start spares a backlog only on proof, so it may fetch up to 256 MiB first.
- A `gap` comes 2 to 3 s after a stream asks, or about 13 s while a known node is down or in a network of 64 or more. Behind sentries it can take three times as long. After a read error it takes two minutes, and ten for each block that a peer names and withholds.
- A block that a peer claims is never called lost. If that peer does not send it, `larkcast force-ready` declares the loss.
- After a restart or a failover, a pending block can be replaced only once an upgraded peer has rejected it.
- A producer that can read neither a segment nor its table stays unready. An unreadable `heads.log` or `answers`, or another network's `store/`, stops the start.
- A producer whose disk has refused its blocks for 10 s answers 503 `not_ready`, where it answered 507.
- A key that is listed late, or moves to a standby, fetches its own blocks before it signs, and needs the room for them. After a conflict, or if it no longer holds its last block, it signs only once most of its contacts have said which version to build on. What may be a retry gets `not_ready` while an earlier block is missing.
- A validator whose sentries have all been unready for 10 s is not ready. In a public network, ready peers on one private subnet count once towards a quorum. A starting node relays no block until a quorum has answered.
- After an outage of over a minute, headers are listed twice. Answers to peers can take 10% of the uplink, where it was 5%.
- A key can exceed its share of the disk by a quarter, to fill a hole. On a nearly full node, a stream of expired blocks pauses for five minutes at a time. `consumers.expected` takes 256 KiB more.
- A vote storm takes 18% more handoffs, and about the same bytes. A node that restarts in one gives its downlink to votes for 5 s.
- A voter that no peer has answered for 1.5 s refuses casts. Votes that are cast in rounds can reach a slow node up to 2 s later.
- An acknowledgement takes two syncs. While there is a consumer, blocks above a hole leave up to 16 MiB of the store free. A disk under 1 GiB has up to twice as many segments, and slow pushes cost up to one sync a second.
- Counting missed votes takes up to 14 MB of memory. The data folder gains the small file `votes.owed`, and a cast can wait up to 20 ms for it.
- A far joiner is sent about 15% more. Behind a proxy, callers that cannot be dialed count as one subnet.
- The API answers 429 or 413 sooner: for large batches, places and answers, for the repeated creation of a large consumer, and for positions of producers that the node does not know. Its listeners need `ulimit -n 6272` for their full limits.
- A node that remembers nobody also needs answers from most of its bootstrap list's entries. A validator's start waits up to 5 s for a rival that its sentry is fetching.
- A producer that restarts resumes a block's push once at most, and only with four non-empty buckets or more. Otherwise the block is pulled.
- In a flood of requests, peers that relay get up to a quarter more of a holder's budget, and other askers that much less.
- The store's reserve takes 1.2 KB more for each producer with one consumer, and 0.6 KB with each further one.

### Fixed

Intact files that were deleted after a read error, and confirmed blocks that were lost in a failover. False gaps, and minorities that got ready.
Lost votes, and crashes and hangs that strangers or API clients could cause. The journal has [the list](fixes-by-release.md#in-92772d5).

## Fourth release (`87fee5a`)

Wire protocol 3. The store's format and the API's version stay. Data folders and cursors of earlier releases open as they are, or migrate at the first start.

### To upgrade

1. **Upgrade all nodes together, this once.** Nodes of wire protocols 2 and 3 ignore each other, and protocol 3 [can grow](../docs/protocol/extending.md). The earlier release cannot read a migrated data folder, or a new cursor.
2. **Give each retry of a publish its `seq`,** from the `pending` answer, or send `request=ID` and then `retry=true`. A publish without either that could be a retry
   is refused with `409 ambiguous`, which names both numbers. That includes the repeat of one with `wait=0`. `larkcast publish` and the Go client retry safely by themselves.
3. If a key signs on two nodes, handle `409 rival` (`RivalError`), and put it behind a [guard](../docs/chain-guide.md#guarding-a-key).
4. A network's only bootstrap node now needs an answer from another node, and a node that remembers nobody needs over half of its bootstrap addresses.
   Remove dead ones from the list. A start takes 5 s if a known peer is silent.
5. Leave out a flag, variable or setting instead of giving it an empty value, which is now an error. So is `sentries = []`. Numbers are decimal: `0100` is 100.
6. A node whose `node.key`, `members` or `consumers.log` has gone missing refuses to start, and its message says how to go on without it.
7. The API refuses unknown and repeated JSON fields, and a `Content-Encoding` that it does not know.
8. A checkpoint counts only once a signed header bears it out. If every disk was lost, publish with the `seq` after it.
9. If you resume from positions, store each one's `lineage` too, as text, and send it back, once every node that you use is upgraded. Without it you are not told of a fork whose
   branches end in the same bytes. In Go, use `BlockStream.Reached` and `Node.ResumeFrom`.
10. Take [the alerts](../deploy/alerts.yml) and [the dashboard](../deploy/dashboard.json) again. Block latency is now timed from the publish call, and reads about 0.12 s higher.
11. A cast can wait up to 2 s (`MaxVoteWait`) while the node's earlier votes are slow to get out, so that fewer accepted votes are lost. A quiet voter never waits.
    Give HTTP clients a longer timeout. Go code that must not block should call `VoteAs` with a deadline.

### Added

- A guard that keeps a key from signing a number twice: `CreateGuard`, `OpenGuard`.
- One log line for each late block, with its cause. `larkcast_late_blocks_total` counts them.
- The notes `backlog`, `damaged_file`, `checkpoint_unproven`, `consumer_astray`, `block_excluded` and `votes_unspread`.
- `VoteStream.Borrow`, which is `Next` without an allocation.
- `lag_seconds` in the status and the metrics, and the alert `LarkcastShortOfCPU`.
- `larklab sim` models nodes that share machines: `--per-machine`, `--slow-every`, `--spike`, and a `--slowdown` that may be a fraction. Reports have `cost.sends_per_node_s` and `cost.sends_by_type`.
  Votes are charged at the vector verifier's price, or with `--library-verifier` at the library's.
- Checksums on the data folder's small files, and on the lines of `follow --positions`.
- In `larklab`: keys that move between nodes, `disk = "peers-only"`, and the scenarios `loud-voter` and `far-joiners`. The checker judges readiness by the messages that were delivered.

### Changed

- A node gets ready by [one of three quorums](../docs/protocol/chain.md#readiness), after asking every peer that it knows or learns of.
- Nodes tell their peers how long they wait for a processor. A slow node is waited for and given less work, and is no longer taken for a failed one.
- On a node that is short of CPU, votes give way to blocks, on Linux to those of other nodes on the machine too. More votes are then lost, and they are counted.
- Votes are verified up to eight times as fast with AVX-512 IFMA, and twice as fast with AVX2. The rule stays ZIP 215. The first log line names the verifier.
- A node sends under half as many packets, and notices dead peers sooner. Under load a few rotating gatherers batch the votes, which then take 30 to 60 ms longer.
- A block costs a node about a fifth less CPU, and a vote storm about two thirds less.
- A node is ready only once its peers are on disk. One that is short of CPU joins with fewer contacts, and fills its table afterwards.
- A producer syncs twice for each of its blocks.
- A header's `parent` stands for the bodies before it, and no longer for their headers.

### Fixed

- A publish without `seq` whose bytes equalled an older block was answered with that block and never published. A retry could make a second block.
- Two nodes with one key could both have a number confirmed.
- A producer could sign a number again after its last block rotted, or after it lost its store and one bootstrap node or none had answered.
- A voter on a slow uplink accepted votes that reached almost nobody.
- One key over its rate made honest nodes unready.
- A block that was lost everywhere was not always named, and its producer never confirmed again.
- A checkpoint from another network, or beyond the head, was believed for good.
- The latency histogram and the status left out every block that was pulled.
- A confirmed block was lost to the majority if its producer was removed during a partition.
- A stream did not tell of a fork whose later blocks repeated their bytes.
- A stream did not name a version that was saved long after its number was delivered, or the earlier blocks of a branch to which an application had crossed.
- One peer's false age could make joiners skip a block that had been damaged and fetched again.
- A node could get ready too soon, or stay ready while behind, after rare combinations of full disks, partitions and restarts.
- A producer that lost its disk could sign a number again, if the only node with its highest header had lost that block and was behind NAT.
- A node whose contacts were all beyond a partition did not call the nodes beside it, and one that restarted in a vote storm lost recent votes.
- Under a CPU quota the status blamed the disk.
- An empty `--sentries` put a validator on the open network, and a flipped bit could empty the voters.

## Third release (`920cbc4`)

Wire protocol 2 and store format 2. The API stays v1. Stores and cursors of earlier releases work as they are.

### To upgrade

1. **Upgrade all nodes together.** Nodes of wire protocols 1 and 2 ignore each other. A store becomes format 2 at its first start,
   and the earlier release cannot open it afterwards.
2. **In a network of beta nodes or fewer, add `confirmations = N` to the network file,** where N is how many other nodes must save a block: 0 for a single
   node. The default is beta. No node guesses the network's size any more, so without the line publishes stay pending, and the status says so.
3. If you run `larkcast init --data DIR > DIR/new`, stop: the file is ignored. A node that can reach no quorum waits for `larkcast force-ready`.
4. If a block is lost on every node, its number is no longer used again silently. Publishes fail with `lost_block` until you
   run `larkcast publish --seq N --replace`.
5. A restarted node can deliver a vote again. An application that must not handle one twice keeps the IDs of the last 15 s with its state.
   In return a restart need lose no vote, and votes no longer depend on the disk.
6. A `conflict` may have one hash, with `possible` set. Do not assume two.
7. With several producers, one gets at most half of the room on disk. Set `disk_limit_mb` to twice what the busiest needs.
8. A node behind NAT asks its router to forward its port. `port_mapping = false` turns that off.
9. A script that passes an empty `--data`, or a network file with a key that anybody can sign for, such as all zeros, now gets an error.
10. In Go, `Vote` and `Block` have more fields, so name those in literals. Start `examples/sqlite` on a new database.
11. Take [the alerts](../deploy/alerts.yml) and [the dashboard](../deploy/dashboard.json) again. The notes `lost_disk`, `votes_withheld` and `votes_disk`
    are gone, as are the counters of removed mechanisms.

### Added

- Resuming from one position for each producer, for any number of producers: `Node.Resume`, `POST /v1/events/blocks`, `follow --positions`.
- Producers and voters set by the application: `Node.SetMembers`, `PUT /v1/members`.
- Signing keys apart from the node's: `Config.Signers`, `PublishDraft`, `VoteAs`.
- Signed labels on blocks, and judging blocks and votes before they are relayed: `Config.JudgeBlock`, `Config.JudgeVote`.
- Vote IDs, streams of the whole window, and signatures for certificates: `VotesInWindow`, `VerifyVote`.
- Nodes behind NAT relay, through punched holes and mapped ports. `advertise` names a forwarded address.
- Sentries, and a list of a node's peers: `sentries`, `private_peers`, `larkcast peers`.
- `metrics` serves readiness and metrics with no token. `wrong_seq` has the field `next`.
- Notes that name why a node cannot join, is behind, or gets no blocks of a producer.
- [examples/bft](../docs/chain-guide.md), a small chain. Release archives hold their dependencies' notices.
- `larklab` prints the share of cases that each excuse takes, and has hard NAT and more kinds of hostile relay.

### Changed

- Blocks stay on time when a third of the nodes are hostile. Relays are chosen by conduct, and one pull of proven stripes does all repair and catch-up.
- Streams deliver in the order of publishing across producers, and pass through nginx unbuffered.
- A vote on an idle network waits for no timer. A node takes less CPU, and `GOMAXPROCS` is now the most that it uses.
- Where every node is short of CPU, blocks are later than with the second release. See [the runs](real-machines.md#wire-protocol-2-at-twenty-nodes-a-machine).
- A retry of a publish without `seq` finds the first try's block.
- With over 256 listed producers, the status has the heads only of those that have published.
- Consumer requests refuse unknown JSON fields.

### Fixed

- An honest producer could sign a number twice, after damage to its disk or a restart with an empty one.
- A node could be ready while it was behind: after all nodes were down, on a slow link, after a suspend, or with a list that lacked a producer.
- A visitor to a small network left publishes pending for good, and some blocks were confirmed too early.
- An application was not told of every block that replaced one it had taken.
- A false age kept a live block from being announced.
- Publishes were confirmed into a segment file that had been deleted. One damaged record lost the later blocks of its segment.
- Stalled uploads and slow readers could take gigabytes of memory.
- One listed key could fill the disk and stop all publishing.
- Many new identities could raise honest nodes' upload beyond its bound.
- A node with several addresses answered from the wrong one, and one with no peers did not follow its bootstrap name.
- The bandwidth estimator took jitter for congestion, and was slow to follow a fall.
- Packets that the sender's own kernel dropped were not counted.

## Second release (`c1295a6`)

Wire protocol 1 and store format 1.

- Votes are recovered through wrong clocks, lossy links and corrupt relays, and give way to blocks on a node that is short of CPU.
- Blocks are no longer late after a partition or a pause, and conflicts far below the head spread.
- A producer's blocks share their syncs with the blocks that it receives.

## First release (`73d3b33`)

Wire protocol 1, store format 1 and API v1.

- `larkcast`: a node that broadcasts blocks by striped Kadcast, and votes, with a crash-safe store,
  catch-up and ordered delivery. It has a Go API, a local HTTP API and Prometheus metrics.
- `larklab`: runs scenarios on real processes or in virtual time, and checks them against the promises.
