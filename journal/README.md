# The journal

One page for each design decision: the problem, the options with their numbers, and what went wrong. The
figures are those of the day. [docs/](../docs) describes the product as it is, and
[performance.md](../docs/performance.md) has the current figures. A page marked † tells of a mechanism that has since been
replaced, wholly or in part, and its first lines name the successor. The pages without it are the current decisions.
Older pages keep [the words of their day](once-each.md#words). [Bugs](#bugs) have an index of their own.
The authors, testers and reviewers are all models. *Acceptance scripts* are black-box tests that are no part of this repository.

| page | subject |
| --- | --- |
| **Blocks** | |
| [baseline](baseline.md) | textbook Kadcast, against which the rest is measured |
| [striping](striping.md) † | pacing, when to ask for more, stripe length and proofs |
| [relay-load](relay-load.md) † | spreading the last hop so that the relays' mean keeps its bound |
| [nat-relays](nat-relays.md) | punched groups that share the last hop; flows, sentries and subnets |
| [trust](trust.md) | weighing relays evenly, by claim or by conduct |
| [lean-push](lean-push.md) † | a small surplus while all is calm, and Dones that wait |
| [one-deadline](one-deadline.md) | which relays get the pushed stripes, and where the lean push lost its time |
| [idle-relays](idle-relays.md) | neighbours name the relays that do nothing, and a top-up during the push |
| [earlier-repair](earlier-repair.md) | when a push that comes short is topped up and pulled, and what a false alarm costs |
| [slow-machines](slow-machines.md) | why moving more relaying off slow machines gains little, and a gentler promptness |
| [help-from-the-sibling](help-from-the-sibling.md) | pooling the uplinks of two neighbourhoods, which gains little |
| [full-links](full-links.md) | telling a full link from a missing delegate, so that it draws no copies |
| [first-block](first-block.md) | finding a full link before the first block draws copies, and a last hop in rounds |
| [top-up](top-up.md) | a push that comes short, and the order of the last hop |
| [last-tenth](last-tenth.md) | where the time above the floor goes, and why it stayed |
| [spare-stripes](spare-stripes.md) † | where stripes that nobody asked for wait, so that repair gets past them |
| [spare-stripes-wait](spare-stripes-wait.md) | less upload on crowded machines, where top-ups sent what was only late |
| [known-transactions](known-transactions.md) | pushing a node only the parity that its mempool leaves it short of |
| [own-pool](own-pool.md) | pools on real nodes, spans over HTTP, and a head start with real blocks and with a topic |
| [streamed-publish](streamed-publish.md) | sending a block while it is being built |
| [erasure-code](erasure-code.md) | four codes, and the 74 MB of tables that one of them cost |
| [wide-coder](wide-coder.md) | coding 32 MiB on several cores, and without AVX-512 |
| [two-ends](two-ends.md) | writing ahead, midstates, and parity that follows its header |
| [sustained-rate](sustained-rate.md) | relays whose hosts are slower than their links, and a producer that stood still |
| [link-rates](link-rates.md) † | how a node learns what its link carries |
| [congestion-control](congestion-control.md) | peers report what arrives, and most of them set a ceiling on the rate |
| [link-gauge](link-gauge.md) | what is delivered between losses limits the uplink, the downlink and each flow |
| [bandwidth-estimator](bandwidth-estimator.md) | error bounds, so that jitter is not congestion and a fall is followed |
| [hostile-push](hostile-push.md) † | eight cheap ways to stall a node, and what closed them |
| **History** | |
| [store](store.md) | the layout on disk, opening it, and age without a wall clock |
| [chain-packages](chain-packages.md) † | splitting the chain, and one front for the push and the pull |
| [chain-layers](chain-layers.md) | the chain without circles: a phase, one package for majorities, and where the old packages went |
| [store-packages](store-packages.md) | splitting the store into parts that own their state |
| [heads-table](heads-table.md) † | one table for holders, lag and readiness; quorums that failed; numbers that never fall |
| [clean-stops-and-late-peers](clean-stops-and-late-peers.md) | a clean stop is no partition; a late peer keeps its say; a ref names a block |
| [trusted-starts](trusted-starts.md) | trusted nodes in starts, bases, ages and searches, and what each defence is needed for |
| [assumptions](assumptions.md) | runs that need different answers and look the same, and a second reader's verdict on each |
| [second-reading-of-replaced-tests](second-reading-of-replaced-tests.md) | whether each replaced test is as strict, and the bugs that were planted to find out |
| [second-reading-of-wide-blocks](second-reading-of-wide-blocks.md) | the same for the work on wide blocks and groups of votes, and a review of the cipher, midstates, parity and pooled bodies |
| [second-reading-of-tcp-and-overload](second-reading-of-tcp-and-overload.md) | the same for TCP, topics, large votes and overload; tests that fail by chance; two faults in code that nobody had tried |
| [uploads-over-the-rate](uploads-over-the-rate.md) | why large and chunked uploads lost over a key's rate, three rules for who waits, and the API tried through four kinds of client |
| [second-reading-of-the-last-fixes](second-reading-of-the-last-fixes.md) | verdicts on the last changes and replaced tests, and two tests that failed by chance |
| [tried-as-a-user](tried-as-a-user.md) | large votes, the Rust client, bans, quoted seals and wide blocks on real processes, and five faults |
| [losses-checked-again](losses-checked-again.md) | which rows had no attempt, what the acceptance scripts that fail show, and the last changed tests |
| [wide-blocks-on-real-processes](wide-blocks-on-real-processes.md) | a tester's runs of wide blocks, upgrades, faults and overload on real processes, and what they left out |
| [quorums](quorums.md) | three ways to get ready in place of nine; why not a majority of witnesses; a greedy key |
| [crowds](crowds.md) | thousands of callers at a bootstrap node, and the pings after a mass failure |
| [restart-of-a-machine](restart-of-a-machine.md) | the handshakes of 80 nodes that restart on eight cores |
| [hangs-that-are-left](hangs-that-are-left.md) | why each open case of readiness needs an operator |
| [open-ends](open-ends.md) | the faults that stood only in this journal, and what became of each |
| [one-wait](one-wait.md) | the type that waits share, what a start says it waits for, and the schedules that assert both |
| [cheap-meetings](cheap-meetings.md) | where a start's packets go, pacing its dials, and the wait beside the fetch |
| [upkeep-gives-way](upkeep-gives-way.md) | why the block after a mass restart or a heal was slow, and what pauses for it |
| [speed-at-scale](speed-at-scale.md) | the machines' floor, and where the time goes after faults and in the storm |
| [busy-starts](busy-starts.md) | why starts collapsed on full machines: addresses, stale Hellos and long turns |
| [lagging-trusted-nodes](lagging-trusted-nodes.md) | why trusted nodes confirmed nothing after all nodes restarted, and what they and their callers now leave out |
| [trusted-crowds](trusted-crowds.md) | 10,000 callers at a trusted node that is short of CPU, and who goes first |
| [trusted-summaries](trusted-summaries.md) | what a trusted node pays for 4,000 idle callers, and the summaries that replace their polls |
| [every-version](every-version.md) | why a key no longer chooses among the versions of a number |
| [pending-predecessors](pending-predecessors.md) | why a replica at a checkpoint fetches unconfirmed blocks below it |
| [mixed-schedules](mixed-schedules.md) | what readers get through forks: siblings below a checkpoint, and consumers that kept all |
| [theft-schedules](theft-schedules.md) | schedules that mix seals with thieves, judges, checkpoints and trusted nodes |
| [record-of-passed-blocks-and-vote-events](record-of-passed-blocks-and-vote-events.md) | passed blocks, `missed` and crowds of readers on real nodes under faults, checked against each promise |
| [record-of-failovers](record-of-failovers.md) | what clients sent and got on real nodes while keys failed over, checked against each promise |
| [receipts](receipts.md) † | one version of a number, a producer's own header, and naming a lost block |
| [guard](guard.md) | a record beside the key, so that it never signs a number twice |
| [checkpoints](checkpoints.md) | believing a checkpoint only once a header bears it out |
| [trusted-list](trusted-list.md) | how nodes keep, compare and quote the trusted nodes' list of keys |
| [key-state](key-state.md) | one stored state for a key that has left, in place of five records |
| [sealed-keys](sealed-keys.md) | a key that leaves is open and then sealed; the trusted nodes' word on it; four attempts at room |
| [seal-ends-on-evidence](seal-ends-on-evidence.md) | trusted nodes state that a sealed key has returned, and those that know nothing abstain |
| [changes-of-producers](changes-of-producers.md) † | catching up across changes of the lists |
| [removed-producers](removed-producers.md) † | where a removed producer's history ends |
| [passed-blocks](passed-blocks.md) | passing a rejected block by its header; who fetches its body |
| [rejected-and-unknown-versions](rejected-and-unknown-versions.md) † | passing a rejected block; reading a version beyond the cap |
| [expired-blocks](expired-blocks.md) | leases for streams below the base: turns, read-ahead and room |
| [confirmation](confirmation.md) † | telling a small network from a partition; holes and bursts |
| [lost-disks](lost-disks.md) † | telling a new network from the remnant of an old one |
| [readiness](readiness.md) † | when a node has caught up, and when it gives up on a block |
| [history-holes](history-holes.md) † | reused numbers, old conflicts and old receipts; whether a node is behind or the others were away |
| [history-links](history-links.md) † | why a header and a cursor name their whole history |
| [pull](pull.md) | one request for repair and catch-up; interrupted pushes, loss and slow links |
| [return-to-a-full-link](return-to-a-full-link.md) | a push without surplus and a pace that drains, for a node that catches up at full load |
| [pace-by-arrivals](pace-by-arrivals.md) | a restarted DSL node's bytes, a rate from arrivals, and missed blocks before old votes |
| [wide-catch-up](wide-catch-up.md) | serving stripes by an index, answers that all come at once, and the round trips of a repair |
| [pull-queue](pull-queue.md) | one queue and one clock for repair and catch-up, and a holder that sends other stripes than were asked for |
| [pull-budget](pull-budget.md) | one token bucket in place of the rations, and the only holder of a block |
| [slow-and-lossy-links](slow-and-lossy-links.md) | estimates that stayed low, lost Pulls, and slow links full of the wrong blocks |
| [small-block-push](small-block-push.md) | why a small block costs as many sends as a large one, which is not solved |
| [small-backlog](small-backlog.md) | listing and pulling thousands of small blocks a second |
| [catch-up](catch-up.md) † | filling a downlink from many peers |
| [floods](floods.md) † | what one identity may draw of an old block, and why identities stay free |
| [upload-bounds](upload-bounds.md) † | blocks that were never pushed, and what random faults do to promise 4 |
| [delivery](delivery.md) † | what cursors, conflicts and gaps mean |
| [positions](positions.md) | handing over every version: branch ends, anchors, and a node that stays below its reader |
| [claims](claims.md) | what a position counts as taken after a gap, and if an earlier release gave it |
| [old-positions](old-positions.md) | repeating the blocks below an old position only after a fork |
| [header-version-3](header-version-3.md) | the new header, why a longer lineage alone ends no lookalike, salted positions, and the switch on real nodes |
| [three-leads-on-confirming](three-leads-on-confirming.md) | a holder that dies at once, receipts without a replaced predecessor, and a lost block beside a hole |
| [header-version-3-by-default](header-version-3-by-default.md) | why it became the default, the faults of switching, and an upgrade and the way back on real nodes |
| [trusted-nodes](trusted-nodes.md) | sessions that strangers cannot displace, answers that a sentry cannot invent, and confirmations by them |
| [outlines](outlines.md) | judging a position without walking the history |
| [consumers](consumers.md) | what a consumer keeps, which positions to trust, and room for the block in a hole |
| [expired-forks](expired-forks.md) | telling readers of siblings that have expired |
| [confirmed-siblings](confirmed-siblings.md) | confirmed versions that some streams never got |
| [late-versions](late-versions.md) † | versions that are saved behind a stream, and lineages that remember a crossing |
| [many-producers](many-producers.md) † | positions instead of cursors, order across producers, and forks behind a position |
| [disk-shares](disk-shares.md) | dividing the disk without eviction |
| [fair-shares](fair-shares.md) | one greedy key, and a false age |
| **Votes** | |
| [votes-push](votes-push.md) † | sets of relays, since packets cost more than bytes |
| [votes-reports](votes-reports.md) | what a stream is told: `late`, exact counts, estimates, and times that nobody has a count of |
| [votes-forwarded-counts](votes-forwarded-counts.md) | a voter's count that passes through nodes which have restarted since |
| [votes-groups](votes-groups.md) | sending each node only what it reads, accounts of its losses, and what a reader of all still pays |
| [votes-bridges](votes-bridges.md) | members that reach no holder of all votes, and how few peers serve them |
| [votes-large](votes-large.md) | votes of up to 32 KiB are joined at each hop; votes lost in a jam; why a storm that all read is beyond slow machines |
| [votes-groups-review](votes-groups-review.md) | a second model's trial of groups on real nodes, losses on full uplinks, and two false reports |
| [votes-sought](votes-sought.md) | fetching votes for as long as peers keep them, and fingerprints for clocks that are set back |
| [small-guards](small-guards.md) | short turns for a node behind a flood filter with a small burst |
| [votes-recovery](votes-recovery.md) | tallies and filters, mute peers, and delivering at most once |
| [votes-lease](votes-lease.md) † | a record on disk, so that no restart repeats a vote |
| [votes-faults](votes-faults.md) † | what the random faults did to votes: fast clocks, lone voters, shuns |
| [votes-cost](votes-cost.md) | the roofline, signatures, and one tick in place of four timers |
| [votes-losses](votes-losses.md) | IDs in place of the lease; a hostile third, partitions and starved nodes |
| [votes-overload](votes-overload.md) | which votes to shed, and who decides |
| [votes-ration](votes-ration.md) | refusing loud keys' casts before relays have to shed them |
| [votes-counts](votes-counts.md) | unacknowledged apart from lost, and the uncounted losses of a real storm |
| [votes-limits](votes-limits.md) | casts that wait for a peer, losses that no rule prevents, and the bound that outlasts a fall of the uplink |
| [votes-loud-voter](votes-loud-voter.md) | a voter whose votes nearly fill its home uplink: one bound on what it owes, and casts that wait |
| [shared-processors](shared-processors.md) | what bounds `larkspur` at ten nodes a core; a longer tick under lag, huge pages, and what failed |
| [wake-ups](wake-ups.md) | where blocks outlast the pause, votes keep their low priority |
| [storm-cpu](storm-cpu.md) | why a node took a tenth more CPU than in the release, and what 5,000 voters cost |
| [storm-host](storm-host.md) | the host's part of a storm: patient turns, collections beside a thread of low priority, the lab's readers, and a node's start |
| [storm-push-time](storm-push-time.md) | a node measures how long the push takes, since only some nodes are starved |
| [storm-roofline](storm-roofline.md) | what a vote costs without AVX-512, products of doubles, and larger batches |
| [votes-backlog](votes-backlog.md) | votes that wait for the processor are delivered late, and counted in time |
| [votes-storm](votes-storm.md) | on full machines, relays pause for blocks too, and nothing is sent again |
| [votes-give-way](votes-give-way.md) | votes pause for a block first, and take a low priority second |
| [votes-gather](votes-gather.md) | gathering votes before spreading them |
| [votes-urgent](votes-urgent.md) | an express for the votes that consensus waits for, and who decides which those are |
| [votes-spot-checks](votes-spot-checks.md) | finding a mute relay, longer terms, and the nearest of a relay set |
| [votes-crew-under-lag](votes-crew-under-lag.md) | a longer tick in place of a larger relay set |
| [votes-restart](votes-restart.md) | restarting in a vote storm, and the votes that a slow node is owed |
| [deserted-nodes](deserted-nodes.md) | a node whose contacts are all beyond a partition |
| [vector-verifier](vector-verifier.md) | our own batch verifier: its roofline, forgeries, AVX2, and why we believe it |
| [vote-path](vote-path.md) | what a vote costs a node besides its signature, and why the CPU targets are missed |
| [starved](starved.md) † | why nodes that were short of CPU collapsed, and what they do now |
| **The node** | |
| [core-structure](core-structure.md) | one core without I/O for the real node and the simulator |
| [mesh](mesh.md) | how a service joins the mesh, and where it keeps its state for a peer |
| [ask](ask.md) | one timeout, backoff and limit for questions to a peer, and the loops that stayed apart |
| [once-each](once-each.md) | one pacer, backoff and meter; why the congestion controllers stay apart; old words and new |
| [status](status.md) | making the status outside the public package, while `go doc` still shows its fields |
| [lag](lag.md) | one signal for a node that is short of CPU |
| [tcp](tcp.md) | a node without UDP: who picks the transport, rates that TCP hides, and what the others pay |
| [tcp-delivery-rate](tcp-delivery-rate.md) | an uplink on TCP is found from what its connections deliver; two thirds of a link at 80 ms and 0.5% loss |
| [simulated-tcp](simulated-tcp.md) | connections, queues and silent deaths in the simulator, and what they show on `dfdd41a6` |
| [growing-wire](growing-wire.md) | how the wire grows without a new version |
| [one-release-back](one-release-back.md) | refusing older peers, and what went with them |
| [addresses-that-move](addresses-that-move.md) | VPNs, stale flows, names that hang, reserved ranges, Kubernetes, and files that users write |
| [transport](transport.md) | Noise sessions over one UDP port |
| [thin-tables](thin-tables.md) | half the sessions: cells sized by their work, and places for guests |
| [one-budget](one-budget.md) | pings that shrink as loss rises, and news that rides on other datagrams |
| [routing-table](routing-table.md) | the table's shape, and five tries at detecting NAT |
| [finding-peers](finding-peers.md) | calling lost peers, joining past the dead, and partitions that work one way |
| [port-mapping](port-mapping.md) | asking the router for a port |
| [socket](socket.md) | batched system calls with GSO and GRO |
| [outside-specs](outside-specs.md) | IPv6 zones, socket buffers, macOS, and the units and zeros of metrics |
| [driver](driver.md) † | which goroutine runs the core |
| [event-loop-stalls](event-loop-stalls.md) | timers that never let a turn end, and the watchdog |
| [lean](lean.md) | cutting the processor time and memory of a node |
| [cpu-roofline](cpu-roofline.md) | what a node and a machine of twenty must spend, and what cold caches add |
| [large-publish](large-publish.md) | the stages of a large publish, their roofline, and which of them run side by side |
| [relay-profile](relay-profile.md) | what a relay spends on a byte, its roofline, and what thirteen prototypes gained |
| [data-path](data-path.md) | a relay on four cores: the sender, the openers, stripes in one step, and a link rated at half; why 300 nodes save no CPU |
| [vector-cipher](vector-cipher.md) | AES-GCM of our own, and why the first attempt gained nothing |
| [block-path](block-path.md) | what a block costs a node: our own erasure coder, reused memory and fewer wake-ups |
| [fewer-packets](fewer-packets.md) | joined stripes, rare pings, and fewer announcements and probes |
| [api](api.md) | timing the interfaces; why a pending publish is 504 |
| [interfaces-against-the-release](interfaces-against-the-release.md) | publishing and following in four ways, beside `dfdd41a6`; the sync that the Rust producer pays |
| [flight-memory](flight-memory.md) | how long the push keeps a block's shreds |
| [group-commit](group-commit.md) | saving the waiting drafts of a key with the same syncs |
| [batch-size](batch-size.md) | how many bytes share a sync |
| [overload](overload.md) | a window clocked by receipts, refusing early, and why small blocks topped out |
| [behind](behind.md) | why a node that is short of processors stays behind: one job a turn, and gaps in every stream |
| [slow-syncs](slow-syncs.md) | from 13 to 21 MB a second where each sync takes 0.4 s |
| [laggards](laggards.md) | pausing an overloaded network for nodes that are a little slower, and ten minutes at twice the capacity |
| [swamped](swamped.md) | which pushes a node does without when it is too slow for all of them |
| [collector-and-index](collector-and-index.md) | why small blocks cost more with every minute, and memory as the price of the cure |
| [packed-index](packed-index.md) | what a retained block needs in memory, and an index without pointers |
| [twice-the-capacity](twice-the-capacity.md) | measuring overload beside full networks, and what refused calls and history cost |
| [ends-under-load](ends-under-load.md) | a queue for uploads, events that are encoded once, and what the command and a producer still cost |
| [starved-sole-holder](starved-sole-holder.md) | why the only holder of a block sent a hundredth of its link while it was short of processors |
| [publish-window](publish-window.md) | blocks that wait their turn, and making overload reach the caller |
| [readers-take-turns](readers-take-turns.md) | keeping a thousand readers from starving their node |
| [api-memory](api-memory.md) | bounding what all clients together can take |
| [sidecar](sidecar.md) † | judges that may be slow, an outside signer, and bans |
| [slow-node](slow-node.md) | naming a slow judge or signer, when each block came, and bans on disk |
| [rust-client](rust-client.md) | a client whose types make siblings, gaps and missed votes hard to ignore |
| [cometbft](cometbft.md) † | CometBFT with no other network, and against its own layer at its best |
| [cometbft-stamps](cometbft-stamps.md) | why the receiver decides which transaction is a repeat |
| [cometbft-repeats](cometbft-repeats.md) † | which repeats of a transaction the connector stopped by rules at the sender |
| [cometbft-transactions](cometbft-transactions.md) | why a topic is no mempool, and what CometBFT's own reactor costs |
| [many-topics](many-topics.md) | 256 topics on shared connections, subscriptions that change, and posts with nowhere to go |
| [topics](topics.md) | offering and pulling messages, sends against time, ranks for loud posters, receipts, and neighbours that withhold |
| [streams](streams.md) | QUIC inside the sessions, rates that the receiver grants, and finding providers |
| [retention-setting](retention-setting.md) | why retention is in the network file, and its limits |
| [retries](retries.md) † | a repeated publish that carries no number |
| [bare-publishes](bare-publishes.md) | refusing repeated bytes without knowing what a caller heard |
| [settings](settings.md) | settings and small files that were misread |
| [block-latency](block-latency.md) | timing every block from its publish call |
| [members](members.md) | producers and voters from the chain's own state |
| **Evidence** | |
| [checker](checker.md) † | how the promises are read |
| [excuses](excuses.md) | one model of reach in place of the checker's many excuses, and what it found |
| [checker-from-messages](checker-from-messages.md) | judging readiness by what was delivered to a node |
| [moving-keys](moving-keys.md) | checking a key that signs on two nodes |
| [checker-review](checker-review.md) | an independent reading of the checker: ten records that it should not have passed |
| [checker-review-2](checker-review-2.md) | a second reading: the excuses that were closed, narrowed and kept |
| [checker-review-3](checker-review-3.md) | a third reading, and starting with both memories of peers damaged |
| [loosened-checks](loosened-checks.md) | stated limits and loosened checks, held against the requirements |
| [limits-under-caps](limits-under-caps.md) | each stated limit at its full size, with faults, caps and a full disk |
| [stated-limits](stated-limits.md) | the limits reread: which are beyond a fix, and three that were not |
| [weakened-promises](weakened-promises.md) | 15 promises that had become weaker, and what became of each |
| [contradictions](contradictions.md) | 22 places where the manual contradicted itself, and which side stands |
| [last-record](last-record.md) | the last check of what clients sent and got, and what it left unexplained |
| [tcp-and-topics-tried](tcp-and-topics-tried.md) | TCP and topics tried by somebody else: a leaked address, three ways to stay on TCP, and the record of everything together |
| [tried-as-an-operator](tried-as-an-operator.md) | upgrades, seals, full disks and pauses by the manual; remedies that failed; a joiner without a sealed history, and a starved validator |
| [record-of-the-upgrade](record-of-the-upgrade.md) | the promises listed anew with the rule for each, six new rules, the record of everything together, and folders of every release |
| [carried-over](carried-over.md) | what was kept of the work after `f7e2ce67`, and which code its figures measured |
| [final-cases](final-cases.md) | the acceptance cases, the audit and the figures on full links at `ad5bfa0e` |
| [record-check](record-check.md) | a check of what clients sent and got that is part of the project, and its first 117 runs |
| [trial-on-real-nodes](trial-on-real-nodes.md) | a user's trial of the changes since `f7e2ce67` |
| [changed-tests](changed-tests.md) | whether the fixes after `87fee5a` weakened a test |
| [reviewed-tests](reviewed-tests.md) | a second reading of changed tests, and the older loosenings that were undone |
| [deterministic-ci](deterministic-ci.md) | tests of real nodes in virtual time, CI's jobs side by side, and what still runs in real time |
| [vector-verifier-review](vector-verifier-review.md) | an independent reading of the verifier: what is proved, argued and only tested |
| [rare-failures](rare-failures.md) | the causes behind the last failures in sweeps of 36,000 |
| [wrong-answers](wrong-answers.md) | the last wrong answers in the sweeps, and which were the checker's |
| [docs-reading](docs-reading.md) | whether the protocol pages can be understood without the code |
| [simulator](simulator.md) | 10,000 cores in virtual time, with one result for each seed |
| [shared-machines](shared-machines.md) | simulating nodes that share processors, and the model's error |
| [shaper](shaper.md) | modelled links for real processes |
| [lab-readers](lab-readers.md) | why the lab lost votes on a busy machine |
| [clocks](clocks.md) | one time and one record for many machines |
| [real-machines](real-machines.md) | from 500 to 10,000 real processes, and where they collapsed |
| [where-the-time-goes](where-the-time-goes.md) | the main job at full size, phase by phase, beside its limit |
| [proof](proof.md) | the last runs on 10,000 real nodes, their targets and the causes of the misses |
| [targets-simulated](targets-simulated.md) | each simulated target of `ad5bfa0e` beside its result, and the causes of the misses |
| [targets-wide-and-peak](targets-wide-and-peak.md) | the same for wide blocks, faults at peak and groups of votes |
| [early-changelog](early-changelog.md) | the changelog of the first seven releases |
| [only-the-last-release](only-the-last-release.md) | the code that served older peers, and what stayed |
| [contradictions](contradictions.md) | where the manual disagreed with itself, and which side was right |
| [fixes-by-release](fixes-by-release.md) | every fix since `87fee5a`, in a line each |
| [earlier-figures](earlier-figures.md) | what earlier commits measured |
| [fault-suite](fault-suite.md) | what random fault schedules found, and the seeds that still fail |
| [long-schedules](long-schedules.md) | random schedules of the chain alone, which outlast retention |
| [late-blocks](late-blocks.md) † | what made blocks take over 6 s, and what is left of that tail |
| [slack-in-the-schedules](slack-in-the-schedules.md) | why slow links, random loss and starts had no slack, and the three causes that are left |
| [late-arrivals](late-arrivals.md) | the causes of late blocks and starts: a producer's debt, a few slow holders, spent budgets and false rates |
| [late-on-fresh-seeds](late-on-fresh-seeds.md) | the catch-up targets on fresh seeds, why a return to the wide chain overflows, and the sums behind the known issues |
| [sweeps-after-the-redesign](sweeps-after-the-redesign.md) | four regressions, the causes of late confirmations, and why a greedy producer's burst delays starts |
| [final-sweeps](final-sweeps.md) | fresh schedules on the final code, and the causes and rates of their failures |
| [fresh-schedules](fresh-schedules.md) | 7,500 fresh schedules and the features together: each failure's cause, three fixes, and the checker's errors |
| [seeds-that-moved](seeds-that-moved.md) | a newcomer that hid a lag, and the fixed seeds that the last changes of timing moved |
| [cost-of-the-fixes](cost-of-the-fixes.md) | what the seventh release's fixes cost on real nodes |
| [marginal-schedules](marginal-schedules.md) | the causes of late blocks and starts in random schedules: five fixed, and the common ones that are left |
| [changed-checks](changed-checks.md) | what second readers found in the tests and checkers that changed after `dfdd41a6` |
| [audit](audit.md) | what a check from outside found |
| [versions](versions.md) | three versions in turn on one machine, and the head start on real processes |
| [final-against-the-release](final-against-the-release.md) | the final code beside the release, the first version and gossipsub |
| [gossipsub](gossipsub.md) | the search for its best settings, and the comparison |

## Bugs

[bugs/](bugs/README.md) has an index by subject, and one page for each bug that testers or reviews found after `87fee5a`: who found it, how it showed, its cause, the fix and its cost, what was tried
in vain, and the test. Many are bugs of an earlier fix, and link to it. Those that are still open are among the [known issues](../docs/known-issues.md).

## The designs that lost

They are in [alternatives/](alternatives). Try a patch in a checkout of its commit, which is close to the
code that was measured. Nothing keeps the patches in step with later changes.

```sh
git worktree add ../try COMMIT
git -C ../try apply "$PWD/journal/alternatives/NAME.patch"
```

| patch | commit | page |
| --- | --- | --- |
| `no-proof-just-after-a-restart` | `dfdd41a6` | [forged-dial-backs](bugs/forged-dial-backs.md#a-mapping-of-the-last-run) |
| `even-split-by-the-lists` | `4c0abcd6` | [assumptions](assumptions.md) |
| `data-path/*` | `977975b4` | [relay-profile](relay-profile.md) |
| `rate-by-last-size`, `rate-every-second` | `74a1ab71` | [uploads-over-the-rate](uploads-over-the-rate.md) |
| `data-path-2/*` | `1e155704` | [data-path](data-path.md) |
| `idle-relays-switches` | `9693696c` | [idle-relays](idle-relays.md) |
| `shares-without-peers` | `977975b4` | [sealed-keys](sealed-keys.md) |
| `room-no-borrowing`, `room-no-majority`, `room-no-late-blocks`, `room-no-pool` | `63145f54` | [sealed-keys](sealed-keys.md) |
| `known-transactions-switches` | `94c495d8` | [known-transactions](known-transactions.md) |
| `drop-covered-branches`, `forget-floating-branches` | `095388f5` | [expired-forks](expired-forks.md) |
| `unproven-records-by-majority` | `2078893b` | [expired-forks](expired-forks.md) |
| `renewal-jitter` | `d7bc36f2` | [record-check](record-check.md) |
| `refuse-hints-while-behind` | `beb95bf4` | [streamed-publish](streamed-publish.md) |
| `path-in-each-shred` | `49d283e` | [striping](striping.md) |
| `first-block-switches` | `f7e2ce67` | [first-block](first-block.md) |
| `surplus-on-short-queues` | `0bbf99ad` | [first-block](first-block.md) |
| `wide-push-on-short-queues` | `74d3b6cb` | [first-block](first-block.md) |
| `own-uplink-confirms` | `2a49cb09` | [full-links](full-links.md) |
| `late-blocks-keep-their-debt`, `drafts-wait-for-repair` | `7d18bcbf` | [sweeps-after-the-redesign](sweeps-after-the-redesign.md) |
| `slow-downlink-switches`, `half-of-the-link-each` | `b5214aba` | [late-arrivals](late-arrivals.md) |
| `ended-push-switches` | `74a1ab71` | [ended-push-starves-its-pull](bugs/ended-push-starves-its-pull.md) |
| `wide-push-pauses` | `dc525a52` | [late-on-fresh-seeds](late-on-fresh-seeds.md) |
| `punchable-acquaintances` | `41826a30` | [final-sweeps](final-sweeps.md) |
| `refusal-of-one-block` | `b4cd4232` | [slack-in-the-schedules](slack-in-the-schedules.md) |
| `pulls-own-limit` | `8391f452` | [return-to-a-full-link](return-to-a-full-link.md) |
| `pace-by-arrivals` | `a705124f` | [return-to-a-full-link](return-to-a-full-link.md) |
| `shorter-queue-switches` | `0bbf99ad` | [pace-by-arrivals](pace-by-arrivals.md) |
| `large-votes-same-hop`, `large-votes-stalled` | the commit that adds them, by hand | [large-votes-lost-after-an-uplink-falls](bugs/large-votes-lost-after-an-uplink-falls.md) |
| `votes-bench` | `8f5bf1d9` | [votes-groups](votes-groups.md) |
| `votes-groups-prototype`, and `votes-sampling-relays` on top of it | `977975b4` | [votes-groups](votes-groups.md) |
| `overtime-under-lag` | `7df049c9` | [votes-restart](votes-restart.md) |
| `fetch-late-only-under-load` | `06daaf5d` | [old-votes-after-a-partition](bugs/old-votes-after-a-partition.md) |
| `pushes-in-order` | `be87c88f` | [behind](behind.md) |
| `unpromised-requests` | `54797c30` | [starved-sole-holder](starved-sole-holder.md) |
| `pauses-of-its-own` | `cbe0edd5` | [laggards](laggards.md) |
| `shedding-switches` | `faa65828` | [swamped](swamped.md) |
| `search-from-the-top` | `faa65828` | [collector-and-index](collector-and-index.md) |
| `push-at-peak-switches` | `ef39df1e` | [earlier-repair](earlier-repair.md), [slow-machines](slow-machines.md) |
| `sustained-rate-switches` | `54797c30` | [sustained-rate](sustained-rate.md) |
| `claim-by-lag`, `wait-for-the-slowest` | `8283eae6` | [overload](overload.md) |
| `catch-up-under-a-guard` | `cdfad283` | [catch-up-trips-a-known-guard](bugs/catch-up-trips-a-known-guard.md) |
| `top-ups-of-an-only-relay` | `db7425c5` | [fresh-schedules](fresh-schedules.md) |
| `refute-a-jam` | `5b9430a5` | [jitter-and-a-partition-look-like-a-jam](bugs/jitter-and-a-partition-look-like-a-jam.md) |
| `carried-search-stays-narrow` | `e3e5f027` | [skipped-block-sought-without-pause](bugs/skipped-block-sought-without-pause.md) |
| `await-the-seal` | `d704a913` | [joiner-takes-blocks-before-the-seal](bugs/joiner-takes-blocks-before-the-seal.md) |
| `cometbft-txrate` | `5ff9c6ab` | [cometbft-stamps](cometbft-stamps.md#winning-it-back) |
| `former-contacts/` | `01a2860d` | [ready-on-one-side-of-a-partition](bugs/ready-on-one-side-of-a-partition.md#the-earliest-nodes) |
| `starts-near-a-half-in-turn` | `357cfc25` | [ready-on-one-side-of-a-partition](bugs/ready-on-one-side-of-a-partition.md#the-nodes-own-majority-is-a-sample-too) |
| `starts-near-a-half` | `5ff9c6ab` | [ready-on-one-side-of-a-partition](bugs/ready-on-one-side-of-a-partition.md#near-a-half) |
| `catch-up-waits-for-votes` | `b4cd4232` | [votes-restart](votes-restart.md) |
| `fixed-lean-push` | `7542aaab` | [lean-push](lean-push.md) |
| `one-deadline-always` | `3d95c15d` | [one-deadline](one-deadline.md) |
| `spare-stripes-wait-400ms`, `push-due-waits-for-queues` | `16eb2c27` | [spare-stripes-wait](spare-stripes-wait.md) |
| `repair-weighs-as-live` | `e216ae8` | [spare-stripes](spare-stripes.md) |
| `fetch-fastest-first` | `da67d8e` | [catch-up](catch-up.md) |
| `loud-voter-figures` | `ad5bfa0e` | [earlier-figures](earlier-figures.md#one-loud-voter) |
| `small-blocks-in-runs` | `fcc83d8` | [small-block-push](small-block-push.md) |
| `small-blocks-without-redirects` | `eeb6b44` | [small-block-push](small-block-push.md) |
| `publish-window` | `85f1bec` | [publish-window](publish-window.md) |
| `repair-keeps-half` | `e29f93c` | [publish-window](publish-window.md) |
| `large-start` | `3934bf3` | [pull-budget](pull-budget.md) |
| `commit-at-a-fifth`, `shallow-cuts` | `bd6ba9b9` | [pull-queue](pull-queue.md) |
| `sponsors-anywhere` | `3cda936` | [floods](floods.md) |
| `majority-of-witnesses` | `920cbc4` | [quorums](quorums.md) |
| `tcp-members-last`, `tcp-pace-by-claim` | `0cb8b05a` | [tcp](tcp.md) |
| `tcp-caution-by-sameness` | a draft of the commit that adds it | [tcp-delivery-rate](tcp-delivery-rate.md) |
| `tcp-shorter-preferences`, `full-size-hellos` | the commit that adds them | [tcp](tcp.md#leads-that-were-followed-up) |
| `tcp-cut-on-a-jam` | `5e1d5293` | [tcp](tcp.md) |
| `spare-waits-for-full-connections`, `waiting-for-room-cuts-the-rate` | `dec2631d` | [a producer on TCP](bugs/producer-on-tcp-overfills-its-uplink.md#a-second-look-did-not-find-the-regression) |
| `tcp-series-variants` | the commit that adds it | [a producer on TCP](bugs/producer-on-tcp-overfills-its-uplink.md) |
| `done-to-a-producer-behind-nat`, `seek-more-by-tcp`, `first-tcp-trial-is-always-short` | `b3a86586` | [simulated-tcp](simulated-tcp.md#fresh-schedules) |
| `one-witness` | `efe9de0` | [removed-producers](removed-producers.md) |
| `votes-probe-the-uplink` | `b29a8db` | [votes-loud-voter](votes-loud-voter.md) |
| `near-carriers` | `a992b3a6` | [votes-limits](votes-limits.md) |
| `votes-pause-switches` | `16c1f43a` | [votes-storm](votes-storm.md), [votes-spot-checks](votes-spot-checks.md) |
| `votes-own-rules` | `5dc46028` | [votes-loud-voter](votes-loud-voter.md) |
| `shared-processors/` | `8ebe0a2d` | [shared-processors](shared-processors.md) |
| `wake-ups-switches` | `5651531b` | [wake-ups](wake-ups.md) |
| `starved-timer-slack` | `03415b23` | [real-machines](real-machines.md) |
| `sample-over-the-network` | `c4360980` | [thin-tables](thin-tables.md) |
| `pause-all-timers` | `16eb2c27` | [upkeep-gives-way](upkeep-gives-way.md) |
| `pause-seeks-and-polls` | the commit that added it | [upkeep-gives-way](upkeep-gives-way.md) |
| `throttled-pings-and-roll-call` | `35a5fa8c` | [restart-of-a-machine](restart-of-a-machine.md) |
| `starved-one-processor`, `whole-vote-writes` | `34439722` | [storm-cpu](storm-cpu.md) |
| `five-thousand-voters` | `1ef3742d` | [storm-cpu](storm-cpu.md) |
| `five-thousand-voters-2` | `ae93e188` | [storm-host](storm-host.md) |
| `always-patient`, `shaper-reads-ahead` | `c4ee86f6` | [storm-host](storm-host.md) |
| `not-full-for-a-returning-peer`, `quick-return-from-backoff` | `b2fc54a8` | [backoff-after-a-heal](bugs/backoff-after-a-heal.md) |
| `no-backoff-after-a-return` | `b051ad86` | [backoff-after-a-heal](bugs/backoff-after-a-heal.md) |
| `wait-for-2048`, `whole-ticks-under-lag`, `no-verdict-after-a-block` | `ff47fb73` | [storm-roofline](storm-roofline.md) |
| `votes-storm-switches` | `015056af` | [votes-storm](votes-storm.md) |
| `votes-always-lowest` | `68a46f5` | [votes-give-way](votes-give-way.md) |
| `tell-a-rising-lag` | `1e9aa1f` | [lag](lag.md) |
| `votes-every-voter-spreads` | `712be7d` | [votes-gather](votes-gather.md) |
| `votes-quiet-keys-are-urgent` | `5a632fa` | [votes-urgent](votes-urgent.md) |
| `votes-copied-twice` | `1b106bd` | [vote-path](vote-path.md) |
| `cast-in-one-turn` | `0c8450f` | [vote-path](vote-path.md) |
| `stripes-of-32` | `ba68ea9` | [fewer-packets](fewer-packets.md) |
| `votes-refuse-while-unseen` | `41cff9e` | [votes-loud-voter](votes-loud-voter.md) |
| `votes-no-crew`, `votes-whole-key` | `32740bf` | [votes-push](votes-push.md) |
| `lease-behind-blocks` | `ac791c4` | [votes-lease](votes-lease.md) |
| `votes-trust-the-clock` | `a7c2eb5` | [votes-faults](votes-faults.md) |
| `votes-no-gathering` | `1c3a288` | [votes-cost](votes-cost.md) |
| `votes-no-shedding` | `32740bf` | [votes-overload](votes-overload.md) |
| `starved-ask-later` | `fd06ee7` | [starved](starved.md) |
| `one-shard-a-worker`, `one-lookahead-for-all` | `f55caad` | [simulator](simulator.md) |
| `send-on-a-second-goroutine` | `daa767f` | [cpu-roofline](cpu-roofline.md) |
| `deal-what-is-asked` | `558eb3d8` | [group-commit](group-commit.md) |
| `write-behind-the-owner` | `eeb6b446` | [large-publish](large-publish.md) |
| `reserve-the-heap` | `7d124c1` | [cpu-roofline](cpu-roofline.md) |
| `reader-takes-the-turn` | `de963db`; the driver has since been rewritten | [driver](driver.md) |
| `even-relays` | `07bd9c9` | [trust](trust.md) |
| `groups-take-every-stripe`, `groups-take-last-stripes` | `ebc5095` | [nat-relays](nat-relays.md) |
| `deal-parity-evenly` | `acf66bb` has it applied already; `git apply -R` there takes it out | [relay-load](relay-load.md) |
| `go-client-throughput` | `9046a730` | [rust-client](rust-client.md) |
| `recovery-as-questions`, `confirm-as-question` | `53df8ca` | [ask](ask.md) |
| `counts-of-slots` | `e70c9b2b` | [slow-start-loses-votes-uncounted](bugs/slow-start-loses-votes-uncounted.md) |
| `end-an-old-claim` | `d4289fea` | [old-position-repeats-archive-later](bugs/old-position-repeats-archive-later.md) |
| `gentler-limit-for-a-large-block` | `3ac085bc` | [real-guard-makes-blocks-late](bugs/real-guard-makes-blocks-late.md) |
| `gossipsub-hubs` | `6a2a8cd6` | [gossipsub](gossipsub.md) |
| `hand-over-after-a-search` | `efb489be` | [blocks-held-back-behind-a-reader](bugs/blocks-held-back-behind-a-reader.md) |
| `hand-over-after-ten-seconds` | `d4289fea` | [blocks-held-back-behind-a-reader](bugs/blocks-held-back-behind-a-reader.md) |
| `hand-over-what-others-fetched` | `d4289fea` | [blocks-held-back-behind-a-reader](bugs/blocks-held-back-behind-a-reader.md) |
| `impatient-trains` | `d8cb2714` | [recovered-downlink-stays-slow](bugs/recovered-downlink-stays-slow.md) |
| `jam-only-from-heard-peers` | `565d3113` | [jitter-and-a-partition-look-like-a-jam](bugs/jitter-and-a-partition-look-like-a-jam.md) |
| `keep-64-loose-ends` | `f1de877a` | [assumptions](assumptions.md) |
| `larger-share-for-repair` | `5f831118` | [wide-catch-up](wide-catch-up.md) |
| `lone-age-as-downtime` | `f8efb968` | [assumptions](assumptions.md), [false-age-skips-a-live-block](bugs/false-age-skips-a-live-block.md) |
| `measure-machines` | `67208b59` | [carried-over](carried-over.md) |
| `open-keys-heed-only-trusted-nodes` | `a7caf1b6` | [assumptions](assumptions.md) |
| `pace-flows-to-a-guarded-peer` | `742992ac` | [small-guards](small-guards.md) |
| `pass-on-no-counts` | `9fefb0e8` | [liar-raises-missed-counts](bugs/liar-raises-missed-counts.md) |
| `poll-again-after-a-reset` | `c1fe35a9` | [record-check](record-check.md) |
| `private-catch-up-first` | `7a18bdb7` | [tried-as-an-operator](tried-as-an-operator.md) |
| `private-repair-by-weight` | `2a73b6bc` | [tried-as-an-operator](tried-as-an-operator.md) |
| `producer-polls-at-once` | `d7ec7a97` | [wide-catch-up](wide-catch-up.md) |
| `pull-ablation` | `5f831118` | [wide-catch-up](wide-catch-up.md) |
| `pull-on-a-guess` | `e797744b` | [wide-catch-up](wide-catch-up.md) |
| `renew-relayed-receipts` | `c507336a` | [relayed-replica-counts-twice](bugs/relayed-replica-counts-twice.md) |
| `seek-nothing-under-a-side-branch` | `d4289fea` | [marked-repeats-of-forked-blocks](bugs/marked-repeats-of-forked-blocks.md) |
| `stand-in-receipts` | `102c31ef` | [full-contacts-strand-a-nat-producer](bugs/full-contacts-strand-a-nat-producer.md) |
| `trusted-nodes-deny-an-offer` | `760989f2` | [assumptions](assumptions.md) |
| `no-note-for-pruned-numbers` | `2b8e713b` | [pruned-end-is-called-missing](bugs/pruned-end-is-called-missing.md) |
| `links-before-an-expired-end` | `5b75419d` | [marked-repeats-of-forked-blocks](bugs/marked-repeats-of-forked-blocks.md) |
| `record-expired-corrections` | `5b75419d` | [expired-correction-gives-no-gap](bugs/expired-correction-gives-no-gap.md) |
| `late-blocks-that-most-hold` | `760989f2` | [sealed-keys](sealed-keys.md) |
| `two-trusted-holders-pass-a-seal` | `a7caf1b6` | [assumptions](assumptions.md) |
| `whole-anchors` | `d4289fea` | [lookalike-on-a-node-without-the-first](bugs/lookalike-on-a-node-without-the-first.md), [header-version-3](header-version-3.md) |
| `window-without-silent-peers` | the commit that adds it | [only-peer-holds-a-producer-back](bugs/only-peer-holds-a-producer-back.md) |
| `guard-in-a-folder-of-its-own` | the commit that adds it | [guard-lists-its-folder](bugs/guard-lists-its-folder.md) |
| `wide-catch-up-switches` | `17b43ac6` | [wide-catch-up](wide-catch-up.md) |

The folders are benchmarks that run on the present code, and each file's head gives its command.

| folder | page |
| --- | --- |
| `codes` | [erasure-code](erasure-code.md) |
| `lasthop` | [last-tenth](last-tenth.md) |
| `layouts` | [store](store.md) |
| `shaper` | [shaper](shaper.md) |
| `signatures` | [votes-cost](votes-cost.md) |
