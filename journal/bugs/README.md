# Bugs

One page for each bug: how it showed, its cause, the fix and its cost. Those that are still open are among the [known issues](../../docs/known-issues.md).
The pages were sorted by their words, so one may stand under a neighbouring subject.

## Publishing, confirming and forks

- [Partly open: the node of a first try answered its retry with `ambiguous`](first-try-is-not-noted.md)
- [An outside signer's key starved beside a busy key](outside-key-loses-its-turn.md)
- [After a recovery from a checkpoint, a failover stopped the key](standby-stops-after-a-recovery.md)
- [A full disk deleted the record of requests](full-disk-deletes-the-record-of-requests.md)
- [A producer took its own expired blocks for another signer's](own-old-block-is-taken-for-a-twins.md)
- [A peer's checkpoint made a fresh pending block `expired`](checkpoint-expires-a-fresh-block.md)
- [Each guarded signature lists the whole folder of guards](guard-lists-its-folder.md)
- [One contact's invented receipts counted once another had relayed any](second-relay-lends-a-liar-credit.md)
- [A retry asked its signer for another header, and the key stopped](retry-asks-for-another-header.md)
- [Answers of `pending` froze the node](pending-answers-freeze-the-node.md)
- [A validator was ready, had no note, and refused every publish](held-key-has-no-note.md)
- [A standby never reported a lost block that it had passed](cold-standby-misses-a-passed-lost-block.md)
- [A publish that did not fit used up its number in the guard](full-disk-uses-a-guarded-number.md)
- [A retry by ID made a second block on a node that had seen no other signer](retry-by-id-doubles-on-an-unaware-node.md)
- [With five trusted nodes, a lost disk signed a confirmed number again](lost-disk-signs-a-confirmed-number.md)
- [A replica that came back with a new key and a new port counted twice](replica-on-tcp-counts-twice.md)
- [Confirmations of an earlier network counted for new blocks](answers-outlive-their-network.md)
- [A whole block waited behind a rival that only a forger had](block-waits-behind-unserved-rival.md)
- [A node that woke from a pause answered `busy`](busy-after-a-pause.md)
- [A publish got `busy` while its node was asking its peers](busy-while-peers-are-asked.md)
- [A node begun at a checkpoint silently skips a confirmed sibling that all its peers hold](checkpoint-node-skips-confirmed-sibling.md)
- [A step of the clock let a retry make a second block](clock-step-doubles-a-retry.md)
- [A publish was confirmed above predecessors that had no copy](confirmed-above-lost-predecessors.md)
- [A start spared a confirmed backlog of over 256 MiB](confirmed-backlog-spared.md)
- [A confirmed block was called pending, or expired](confirmed-block-pending-for-good.md)
- [A confirmed publish died without a word](confirmed-publish-dies-silently.md)
- [A publish that could not print hid its confirmed block](confirmed-publish-exits-1.md)
- [The repeat of a confirmed publish was told that it was not confirmed](confirmed-then-rival.md)
- [A block that no other node had was confirmed](confirmed-with-no-copy-under-same-bytes.md)
- [A block was confirmed while nobody else had the replacement that it named](confirmed-without-replacement.md)
- [A stranger's Confirms kept a validator from being confirmed](confirms-evict-validator.md)
- [A request that a crash had cut off got success for a standby's block](crash-takes-standbys-block.md)
- [Half an answer came as a 200](crashed-program-gives-half-an-answer.md)
- [The note of a deferred block outlasted its replacement](deferred-note-outlasts-replacement.md)
- [A lost block of a branch that the key had left stopped its node from publishing](lost-block-of-a-left-branch-stops-the-key.md)
- [A primary that deferred the confirmed block built on its failed one](deferring-primary-orphans-confirmed.md)
- [A sentry that deferred all blocks had its standby replace a confirmed one](deferring-sentry-replaces-confirmed.md)
- [A key that was deleted from the network file stranded its confirmed blocks](deleted-producer-strands-its-blocks.md)
- [The example signer took an empty seed](empty-seed-gives-a-public-key.md)
- [A builder in a pipeline published half a block](exec-pipeline-publishes-half-a-block.md)
- [A shell's banner became part of a block](exec-publishes-bashrc-output.md)
- [A last block that had expired at the peers stayed pending](expired-last-block-pending-for-good.md)
- [A retry after the retention made a second block](expired-retry-makes-second-block.md)
- [A node kept its failed block against a confirmed one whose replicas were down](failed-block-beats-confirmed-rival.md)
- [A failed block displaced a confirmed replacement](failed-original-beats-confirmed-replacement.md)
- [A publish that was refused with 500 reached every node after a restart](failed-publish-appears.md)
- [A request that had failed got success for a standby's block](failed-request-takes-standbys-block.md)
- [After a failover the key went on from the version that had failed](failover-orphans-confirmed.md)
- [A confirmed block was called lost while five peers held it](false-lost-block.md)
- [Blocks on a fifth branch with the same bytes stayed pending](fifth-branch-same-bytes.md)
- [A key could hide a confirmed version behind a fingerprint](fingerprint-hides-a-version.md)
- [An encoded form was published undecoded](form-publishes-encoded-text.md)
- [A guard around the node's own key was dropped](guard-on-own-key-ignored.md)
- [A guard whose record was rolled back signed a number twice](guard-record-rolled-back.md)
- [A running node told a publisher that it was stopping](half-close-stopping.md)
- [A retry just after a hang-up made a second block](hangup-retry-second-block.md)
- [A replacement at the base named no predecessor](hashless-base-false-conflict.md)
- [A lone node's backup could need `replace`, which the manual did not say](hot-backup-alone-lost-block.md)
- [One relay could invent all of a block's receipts](invented-receipts.md)
- [Nodes that joined together missed a retired key's sibling](joiners-miss-retired-keys-last-sibling.md)
- [Nodes that caught up outvoted the confirmed block](joiners-outvote-confirmed-tip.md)
- [A key named a replaced block once it no longer held that number](kept-header-is-the-replaced-one.md)
- [A lossy link delayed the alarm for an unlisted producer's sibling](late-report-of-an-unlisted-sibling.md)
- [A late replacement moves its key's later blocks to the end of a replay](late-sibling-reorders-replay.md)
- [A late relayed receipt made a false confirmation](late-stand-in-counts-twice.md)
- [A key that was listed after a lost disk built on a replaced block](listed-late-builds-on-replaced.md)
- [A longer branch that failed displaces a confirmed block](longer-failed-branch.md)
- [Any local user could reach a signer on loopback TCP](loopback-signer-is-open-to-all.md)
- [A node is ready while blocks that were lost everywhere are being published again](lost-blocks-published-again-during-a-start.md)
- [A passed predecessor whose body was lost everywhere stopped its key for good](lost-passed-predecessor-stops-a-key.md)
- [Forked blocks can come again, marked](marked-repeats-of-forked-blocks.md)
- [A missing parent made every receipt walk the history](missing-parent-slows-every-replica.md)
- [A replica that got a new key counted twice](new-key-counts-twice.md)
- [A number was signed twice although a message had named it](number-named-unproven.md)
- [An objection to a failed block let its confirmed rival be replaced](objection-before-rival-replaces-confirmed.md)
- [The repeat of an old pending block succeeded, though no other node had it](old-pending-called-confirmed.md)
- [An old sentry's receipt made a replacement look stranded](old-receipt-strands-an-old-fork.md)
- [The repeat of an old confirmed block stayed pending](old-repeat-stays-pending.md)
- [One early objection let a standby replace a confirmed block](one-objection-replaces-confirmed.md)
- [A standby behind one sentry could not replace a block that all reject](one-sentry-standby-cannot-replace.md)
- [A sentry relayed about five confirmations a second](one-sentry-starves-confirmations.md)
- [A frozen primary kept the guard's record from its standby](paused-primary-blocks-its-standby.md)
- [A crashed builder published half a streamed block](pipe-publishes-half-a-block.md)
- [A later confirmation did not cover a pending replacement](pipelined-replacement-uncovered.md)
- [A confirmed replacement can yield to a later block that spread first](poll-drops-confirmed-replacement.md)
- [A validator's receipt confirmed a block, and did not defend it in a poll](poll-ignores-validator-replicas.md)
- [Repeats of a pending publish used up the node's room for publishes](polls-make-busy.md)
- [Predecessors below every checkpoint delay a confirmation](predecessors-below-every-checkpoint.md)
- [A confirmation left out the predecessors below two lost versions](predecessors-below-two-lost-versions.md)
- [A producer needed more heap for each block than is stated](producer-heap-per-block.md)
- [After a failover, a key built on its failed block, and the confirmed one left the chain](publish-after-rival-orphans-confirmed.md)
- [`publish --label` signed other bytes than it was given](publish-label-altered.md)
- [`publish --retry` advised to wait for block 0](publish-names-block-zero.md)
- [`larkcast publish` reported a refusal for a block that it had published](publish-retry-says-refused.md)
- [Busy processors did not hold a producer back](publish-window-ignores-busy-processors.md)
- [Raising a rate limit stopped a producer](raised-limit-stops-producer.md)
- [A repaired block raised `duplicate_key`, and counted as late](refetch-false-twin.md)
- [A publish that was refused with 507 kept its number](refused-block-uses-number.md)
- [A key was stuck after a rejected replacement was replaced by its own bytes](rejected-replacement-same-bytes-stuck.md)
- [A key was stuck on a block that peers refused beside another version](rejected-replacement-stops-key.md)
- [Two rejected blocks stopped a standby's publishes](rejected-tail-stops-unnumbered-publishes.md)
- [A new label that never left its node was confirmed](relabelled-replacement-falsely-confirmed.md)
- [A replacement that changed only its label could not be repeated](relabelled-replacement.md)
- [A confirmed number got a second header while its block was being fetched again](relabelled-while-fetched.md)
- [Relayed receipts did not add up across requests](relayed-receipts-never-add-up.md)
- [A block stayed pending with enough receipts](relayed-replica-never-asked.md)
- [A key that was evicted and listed again got false gaps, or could not publish](relisted-after-eviction.md)
- [Removing a busy producer deleted its confirmed blocks from every node](removal-evicts-confirmed-blocks.md)
- [A removed key in Config.Signers was its own witness](removed-signer-publishes.md)
- [The repeat of a published block was refused as "not published"](repeat-refused-as-unpublished.md)
- [After a restart, a confirmed block could be replaced](replace-confirmed-after-restart.md)
- [A block was both confirmed and replaced](replace-races-confirmation.md)
- [A late retry brought back a replaced block](replaced-block-returns.md)
- [A block that stayed deferred stopped a standby](replaced-deferred-block-stops-standby.md)
- [After a replacement and a restart no block was confirmed again](replaced-then-restarted.md)
- [A replacement named no predecessor while its node deferred that block](replacement-above-deferred-names-zero.md)
- [A replacement that comes after its successor has expired stays pending](replacement-after-successor-expired.md)
- [One replacement made every later publish walk the history](replacement-slows-every-publish.md)
- [Replacing a greedy producer stopped the honest one](replacing-a-key-stops-the-other.md)
- [After a pause, a replay was out of order across producers](replay-order-pause.md)
- [A replay delivered a dead branch in place of confirmed blocks](replay-takes-dead-branch.md)
- [A replay preferred a stale replacement to confirmed blocks](replay-takes-stale-replacement.md)
- [A restart pruned a block that had been confirmed late](restart-ends-hold.md)
- [After a restart, a retry could make a second block over a hole](restart-forgets-unseen-block.md)
- [After a restart, a block was confirmed without the replacement before it](restart-uncovers-replacement.md)
- [A node named the failed rival of its own confirmed block](restarted-primary-heads-name-the-rival.md)
- [Each restart gave a key a new burst](restarts-exceed-own-rate.md)
- [A lost block that was signed again was taken for a fork](restored-block-shows-a-fork.md)
- [The heads named a replaced block](retired-at-replaced-hash.md)
- [A retired key could publish again once its blocks had expired](retired-key-publishes-at-expired-numbers.md)
- [A bare retry made a second block after a checkpoint](retry-after-a-checkpoint-doubles.md)
- [Open: after a lost disk, a retry can make a second block](retry-after-anothers-success.md)
- [One request ID made two confirmed blocks](retry-after-checkpoint.md)
- [A retry by ID made a second block after a failover](retry-by-id-doubles-after-a-failover.md)
- [A retry made a second block though its first had come back as a rival](retry-of-late-rival.md)
- [A retry of a rejected sibling made a second block](retry-of-rejected-sibling-makes-second-block.md)
- [A retry that overtakes its first try leaves that to make a second block](retry-overtakes-hung-up-try.md)
- [After a lost disk, a retry by ID made a second block](retry-while-own-blocks-come.md)
- [`publish --exec --retry` published twice](retry-with-exec-publishes-twice.md)
- [A returner's restart hid a live block of an expired number](returner-hides-reused-number.md)
- [A returning node brought an expired fork back](returning-node-revives-expired-fork.md)
- [A confirmed block at a reused, expired number did not spread](reused-number-confirmed-and-missed.md)
- [Rewriting the record of requests stopped publishes](rewrite-of-answers-stops-publishes.md)
- [Two branches that ended in the same bytes were taken for one](same-last-bytes-hide-the-fork.md)
- [After a lost disk, a key named the first of two replacements](second-replacement-forgotten.md)
- [A sentry's objection outlived the confirmation that disproved it](sentry-objection-outlives-confirmation.md)
- [A seventeenth replacement stopped a key's confirmations](seventeenth-replacement-stops-confirmations.md)
- [On a slow disk a publish with a short wait was always refused](short-wait-never-publishes.md)
- [A sibling that expired unread gave no gap](sibling-expires-unread.md)
- [A sibling of an anchor made the anchor's own descendants come again](sibling-of-an-anchor-repeats-its-child.md)
- [False downtime hid a sibling that has no parent](sibling-without-a-parent-is-still-hidden.md)
- [A silent signer hung VoteAs, and then stopped all remote signers' votes for good](signer-hangs.md)
- [A signer's timeout was blamed on the disk](signer-timeout-blamed-on-disk.md)
- [At a heal, one site confirmed a number that was confirmed outside](site-confirms-at-heal.md)
- [A clock that was corrected after a start hid a confirmed sibling](slow-boot-clock-hides-a-sibling.md)
- [A signer that was slow on an outline failed the next publish](slow-outline-fails-the-publish.md)
- [Drafts outlived their callers, and `wait` was ignored](stale-drafts.md)
- [An earlier replacement displaced a confirmed block](stale-replacement-beats-confirmed.md)
- [`larkcast publish` took a stalled disk for a refusal](stalled-publish-no-retry-id.md)
- [A standby behind a sentry could not replace the primary's rejected block](standby-behind-sentry-cannot-replace.md)
- [A standby built on the replaced version](standby-builds-on-replaced.md)
- [A standby could not replace a block that it rejected itself](standby-cannot-replace.md)
- [A standby that restarted while its key was idle never pruned that key again](standby-never-prunes.md)
- [A standby could not replace a block that the others refused](standby-replace-says-wrong-seq.md)
- [A standby replaced a confirmed block below a rejected one](standby-replaces-confirmed-below-last.md)
- [A standby confirmed a block that every judge rejects](standby-skips-its-judge.md)
- [A restarted standby signed a confirmed number on old answers](standby-uses-old-answers.md)
- [A standby that had signed owed a survey after a pause](standby-owes-a-second-survey.md)
- [One taken sibling hid the gap of a deeper one](taken-sibling-hides-a-gap.md)
- [A signer or judge that had been paused was not asked for a minute](thawed-signer-not-asked.md)
- [A key guessed its predecessor when no peer answered in time](unanswered-poll-guesses.md)
- [After a restart, ten pending blocks counted as one](unconfirmed-count-after-restart.md)
- [A confirmation that nobody heard let a retry make a second block](unheard-confirmation-covers-pending.md)
- [One unread answer held up each publish of the same bytes for a second](unread-answer-stalls-key.md)
- [A confirmed copy could rot unnoticed](unread-block-rots-unnoticed.md)
- [A node dropped its block for a rival that only its maker stood by](validator-drops-confirmed.md)
- [Open, and not repeated: a validator stopped answering after a pause](validator-silent-after-a-pause.md)
- [The validators of one site outvoted a confirmed block](validators-outvote-confirmed.md)
- [Confirmed versions beyond 48 were left out](versions-beyond-48-are-omitted.md)
- [A burst of large blocks was accepted, and took half a minute](burst-of-large-blocks.md)
- [Several producers of large blocks had them accepted 40 s ahead of the network (partly open)](many-producers-jam-the-network.md)
- [A producer's only peer holds it back (open)](only-peer-holds-a-producer-back.md)
- [A producer with 775,000 blocks took 40 s to start](producer-starts-slowly.md)
- [A key's first publish after a failover waited for all its earlier blocks](first-publish-after-a-failover.md)
- [Retries of a streamed block on a full disk were each pushed, and five other schedules (open)](hints-on-a-full-disk.md)

## Readers, positions and consumers

- [One accepted gap hid every later damaged sibling below it](accepted-gap-hides-later-damage.md)
- [A backup that overlapped a pruning undid acknowledgements](backup-with-a-hole-undoes-an-acknowledgement.md)
- [A consumer's node left a confirmed sibling on an archive](consumer-leaves-a-sibling-on-an-archive.md)
- [A reader got a gap for a damaged block that it had had](gap-for-a-damaged-block-that-was-read.md)
- [An unconfirmed replacement hid the gap of a confirmed block](pending-replacement-hides-a-gap.md)
- [A returned primary skipped its standby's first confirmed blocks](returned-primary-skips-its-standbys-blocks.md)
- [An expired sibling was a gap, though an archive had it](expired-sibling-is-a-false-gap.md)
- [A node with a slow wall clock brought expired blocks back](slow-clock-revives-expired-blocks.md)
- [A consumer's node never sought blocks again once their holder returned](consumer-never-seeks-again.md)
- [An expired replacement's record did not name the original](replacement-hides-its-expired-original.md)
- [A hole among blocks that were signed again looked like a fork](hole-among-resigned-blocks.md)
- [An expired block that a node cannot take holds up streams from later positions](abandoned-stream-holds-the-search.md)
- [A full node stayed full though its consumer had acknowledged all that it could](acked-all-still-full.md)
- [After every disk is lost, the node's places leave out a producer that has yet to publish](all-lost-checkpoint-forgotten.md)
- [`ambiguous` named a block that had other bytes](ambiguous-names-other-block.md)
- [An archive aborted on a number with two versions](archive-aborts-on-replaced-number.md)
- [A returning node filled its disk from an archive](archive-floods-returner.md)
- [An archive that was down kept only the headers of rejected blocks](archive-keeps-only-headers.md)
- [A peer's request made an archive keep a rejected block](archive-request-passes-the-judge.md)
- [Open: a wrong position in a gap releases blocks that the consumer never had](astray-in-a-gap-releases.md)
- [A wrong position could not be corrected once its last true block had expired](astray-not-correctable.md)
- [A `tar` backup that ran across a compaction lacked a consumer's blocks](backup-misses-compacted-blocks.md)
- [Confirmed blocks behind a reader wait for 15 minutes, or for good](blocks-held-back-behind-a-reader.md)
- [On a tight disk a stream without bodies paused for five minutes at a time](bodiless-stream-pauses.md)
- [A busy archive aborted every caller](busy-archive-aborts-every-caller.md)
- [A busy holder was outvoted, and a stream got a gap](busy-holder-false-gap.md)
- [Removing a key that never published made every checkpoint invalid](checkpoint-names-a-key-without-blocks.md)
- [A checkpoint, resumed on a node that keeps older blocks, repeats expired siblings without `possible`](checkpoint-repeats-sibling-unmarked.md)
- [A key that started at a checkpoint was stopped by another branch's lost block](checkpoint-resumes-another-branch.md)
- [Peers that began at a checkpoint made a node give up young blocks for good](checkpointed-peers-expire-blocks.md)
- [A stream from below a checkpoint stood still on a tight disk](checkpointed-stream-stalls.md)
- [Close hung behind a Write](close-hangs-behind-a-write.md)
- [Node.Close said nil for streams that their peers did not get whole](close-says-nil.md)
- [A closed stream did not always say so](closed-stream-does-not-say-so.md)
- [One stream from an old position filled the disk with a peer's archive](closed-stream-fills-disk.md)
- [A closed stream was evicted before its peer had read it](closed-stream-is-evicted-unread.md)
- [The SQLite example exited for good on 404 or 410](consume-exits.md)
- [A small store stopped half empty, for blocks that were known to be gone](consumer-at-gap-halves-store.md)
- [A consumer below the base could not go on once later blocks had filled the store](consumer-below-base-deadlock.md)
- [Any consumer made a returning node fetch a whole archive](consumer-fetches-a-whole-archive.md)
- [A consumer kept only the last block of a branch at pruned numbers](consumer-loses-reused-number.md)
- [A consumer did not keep rivals that it had never heard of](consumer-loses-rivals.md)
- [Consumers kept positions of unknown producers without a bound](consumer-memory.md)
- [Consumers freeze a node with a long history at each pruning](consumers-freeze-the-node.md)
- [A cut-off node that needs no confirmations gave a gap with no answer at all](cut-off-false-gap.md)
- [A damaged block was skipped if its number had another version](damaged-version-is-skipped.md)
- [A key deleted from the file got a gap without a question, or none at all](deleted-key-false-gap.md)
- [Old blocks from a node that had been down hid that later ones had expired](downtime-hides-expiry.md)
- [A joiner gave no gap for a history that all had evicted](evicted-history-no-gap.md)
- [The consumers' fallback files took the whole reserve](fallback-eats-reserve.md)
- [A power cut emptied the consumers' fallback files](fallback-unsynced.md)
- [A sibling that was fetched for a reader was held back until it became a gap](false-gap-of-a-sibling-that-was-read.md)
- [A stream got a gap for blocks that a connected peer served](false-gap.md)
- [Blocks that another stream had fetched shut out a consumer below them](fetched-blocks-shut-out-consumer.md)
- [A late flush took corked packets](flush-takes-corked-packets.md)
- [`follow` ignored a signal while its pipe was full](follow-ignores-a-signal.md)
- [`follow --consumer` started afresh without a word](follow-new-consumer.md)
- [One missing block stopped `follow --out` for all producers](follow-out-stalls.md)
- [A forgotten key's reader gets neither blocks nor a gap](forgotten-key-hangs-its-reader.md)
- [A node calls fresh blocks expired, and a new consumer begins above them (fixed in part)](fresh-skipped-blocks-called-expired.md)
- [A node that was full for a consumer never gave it its gap after a restart](full-start-gives-no-gap.md)
- [Acknowledging a gap kept all blocks from an old conflict on](gap-ack-keeps-old-conflict.md)
- [Streams gave a gap for blocks beyond a retired end](gap-beyond-a-retired-end.md)
- [A limit: a gap comes though the only holder is over two hops away, or sends nothing for ten minutes](gap-beyond-the-contacts.md)
- [A gap outlasted the restart of the only holder](gap-outlasts-holder.md)
- [After a gap, a full store had no room for the blocks of a holder that returned](gap-then-holder-returns-deadlock.md)
- [A stream reports a gap though a running archive has the blocks](gap-though-an-archive-has-it.md)
- [A gap covered blocks that a peer held below a hole](gap-too-wide.md)
- [A stale fallback file undid acknowledgements and deleted a consumer](going-back-loses-fallback-acks.md)
- [A guarded key could not go on from an older checkpoint](guarded-key-stuck-at-checkpoint.md)
- [A node never found its base if peers had a hole there, and a key's expired blocks were called lost](hole-at-the-base.md)
- [After a partition that outlasts the retention, a resting key's confirmed blocks give neither block nor gap](idle-key-neither-block-nor-gap.md)
- [A joiner waits in silence, and for good, for evicted blocks](joiner-waits-for-evicted-blocks.md)
- [A lineage was accepted beside another hash](lineage-beside-another-hash.md)
- [A stream ignored the checkpoint of a key that was listed after the start](listed-late-ignores-checkpoint.md)
- [Many long absences of a node gave its readers a needless conflict](long-absences-give-a-false-conflict.md)
- [A reader misses a lookalike on a node that lacks the first version](lookalike-on-a-node-without-the-first.md)
- [One lost datagram made a stop report a stream that had been read](lost-last-probe-reports-a-read-stream.md)
- [One lost probe hid a stream that never arrived](lost-probe-hides-a-lost-stream.md)
- [A key that was listed after a node's start gave new readers a gap](members-after-start-give-a-gap.md)
- [Nodes that missed expired blocks together gave no gap](missed-expired-no-gap.md)
- [A true position in a hole could not be proven on a full store](moved-back-consumer-stuck.md)
- [A reader that moved to a node without its judge missed a corrected block](moved-reader-misses-corrected-label.md)
- [A consumer below its node's history keeps nothing](new-consumer-keeps-nothing-below-history.md)
- [A new follow could not resume on an old node](new-follow-on-old-node.md)
- [Behind a new sentry, a stream never got its gap for a key that had left](new-sentry-never-gives-gap.md)
- [Behind an archive, a node made no room after a stop](no-room-behind-archive-sentry.md)
- [Closing a node cut off the streams that it had closed](node-close-cuts-closed-streams.md)
- [A bare number from before a reset releases unread blocks](old-acknowledgement-releases-new-blocks.md)
- [After an old backup is restored, a reader gets all its blocks again](old-backup-repeats-history.md)
- [An old backup whose consumer was one block behind repeated all of its blocks](old-backup-with-consumer-repeats-history.md)
- [An old cursor at a checkpoint repeated the whole history](old-cursor-at-a-checkpoint.md)
- [After an upgrade, a reader that had crossed from a lost branch misses confirmed blocks](old-position-misses-a-lost-fork.md)
- [A reader from an early release gets an archive's old blocks, hours after its upgrade](old-position-repeats-archive-later.md)
- [One stream walked down the chain below a checkpoint, and held up all replays](one-stream-walks-down-and-stalls-replays.md)
- [A start that waited for a producer's share gave no gap](over-share-start-gives-no-gap.md)
- [Passed headers made a gap of a block that never left its producer](passed-headers-attest-a-gap.md)
- [A caller kept a connection that its peer had forgotten](paused-caller-keeps-dead-connection.md)
- [A position without a lineage skips a confirmed block](position-without-lineage-skips.md)
- [Positions outlived the stores](positions-outlive-the-stores.md)
- [Below a checkpoint a node fetched far ahead of a stream](read-ahead-below-a-checkpoint.md)
- [A stream that a service read to its end and then aborted counted as unread](read-and-aborted-stream-stays-owed.md)
- [A read error of 8 s made a gap](read-error-makes-gap.md)
- [A stream that was read whole was reported as unread](read-stream-reported-unread.md)
- [A download was cut short when a compaction moved its block](reader-races-compaction.md)
- [A version that one peer held made a node at a checkpoint unready](replaced-deferred-block-unreadies-checkpoint-node.md)
- [A stream's replay used up the allowance for live blocks](replay-starves-live.md)
- [A switch back to header version 2 looked like a fork](switch-back-to-version-2-shows-a-fork.md)
- [The reserve was too small for the positions of many consumers](reserve-too-small-for-cursors.md)
- [A peer with the old history let an old acknowledgement release new blocks](reset-with-an-old-peer-releases-blocks.md)
- [A restart dropped a sibling that a consumer had not read](restart-drops-a-consumers-sibling.md)
- [A restart stranded a consumer below the base](restart-strands-consumer-below-base.md)
- [A restored node discarded blocks that its consumer needed](restore-discards-consumers-blocks.md)
- [A validator at a checkpoint built on its failed block below it](restored-checkpoint-builds-on-failed.md)
- [Readers that resume together freeze a node with a long history](resuming-readers-freeze-the-node.md)
- [After a restore with a checkpoint, one request made two blocks](retry-backup-checkpoint.md)
- [A confirmed block of an expired number never reached readers](reused-expired-number-never-delivered.md)
- [A moved reader got the rejected label as the correction](second-correction-gives-wrong-label.md)
- [A validator got a gap for blocks that only its sentry lacked](sentry-checkpoint-false-gap.md)
- [A passing disk fault behind a sentry gave a false gap](sentry-disk-fault-false-gap.md)
- [Removing a validator ended every stream on its sentry with a gap](sentry-gap-for-excluded-block.md)
- [The repeat of a numbered publish was called wrong after a checkpoint](seq-repeat-after-checkpoint.md)
- [A checkpoint that was set aside kept a node from fetching skipped blocks](set-aside-checkpoint-spares-skipped-blocks.md)
- [Short streams never heard of a replacement](short-streams-miss-replacement.md)
- [Small writes to streams that waited closed their connection](small-writes-close-a-connection.md)
- [A gap rested on answers that were minutes old](stale-no-makes-gap.md)
- [A standard EventSource repeats a gap, and gives up on a 429](standard-event-clients.md)
- [A slow, steady reader was cut off](steady-reader-cut-off.md)
- [A stop lost the end of a stream in silence](stop-loses-a-streams-end.md)
- [After a fork, a new stream began before its node's checkpoint](stream-begins-before-the-checkpoint.md)
- [A stream waited for room, and the status said nothing](stream-waits-for-room-unnoted.md)
- [A key's new block waits 15 minutes on a node that had never heard of the key](unknown-keys-new-block-waits.md)
- [A peer that could not tell yet was outvoted after 30 s, and the gap was false](unsure-peer-is-outvoted.md)
- [Blocks that only a validator behind a sentry kept were a gap](validator-archive-false-gap.md)
- [A validator sought its skipped blocks only once](validator-gives-up-skip-once.md)
- [A validator gave up young blocks when its sentry was rebuilt from a checkpoint](validator-inherits-checkpoint.md)
- [Two waiting streams blocked their connection](waiting-streams-block-their-connection.md)
- [A node that returned beside an archive filled its disk with expired blocks](returner-fills-up-from-an-archive.md)
- [A replay along a fork was quadratic](long-fork-replay.md)

## Starts and readiness

- [Peers that had pruned a number counted as holders of its sibling](pruned-peers-count-as-holders-of-a-sibling.md)
- [One restart after a large scale-down hung](leavers-fill-the-memory.md)
- [A start's wait for silent peers began in the past](wait-begins-in-the-past.md)
- [A start on a slow disk did not end while blocks kept coming](headers-keep-the-memory-from-the-disk.md)
- [A trusted node read all former keys every second](trusted-node-restates-every-key.md)
- [The checker called healed nodes unready for nothing](checker-blames-healed-nodes.md)
- [A node with a stale list said that it was catching up](stale-list-is-called-catching-up.md)
- [A new node blamed an honest producer when a minority gave its backlog too low an age](backlog-with-too-low-an-age.md)
- [A start waited for blocks that their announcers did not have](bare-header-holds-start.md)
- [A node stayed ready for up to 12 s without a block that a bare majority held](bare-majority-noticed-late.md)
- [The checker excused a start whose holder had answered Busy](busy-excused-a-start.md)
- [A cut-off minority made a node ready](cut-off-minority-makes-a-node-ready.md)
- [A node that was cut off during its start stayed ready for good](cut-off-stays-ready.md)
- [A network whose memories of peers were all damaged did not start](damaged-memories-need-force-ready.md)
- [A dead first name server kept a node from joining](dead-first-nameserver.md)
- [A node behind a deep queue on UDP stayed ready while it was behind](deep-queue-hides-a-lag.md)
- [Old blocks were saved as 10 s old, and kept a full node unready](doubted-age-keeps-disk-full.md)
- [The last answer of a cut-off peer kept a node ready a second too long](cut-off-peer-hides-a-lag.md)
- [Two of three dual-stack bootstrap nodes were no quorum](dual-stack-fresh-no-quorum.md)
- [An edited `members` file took a key that anybody can sign for](edited-members-takes-weak-key.md)
- [An empty bootstrap node was ready before the holders had called](empty-bootstrap-ready-early.md)
- [A validator got ready without a confirmed rival that its sentries were fetching](errand-ignores-rival.md)
- [A `force-ready` that failed took effect all the same](failed-force-ready-waives.md)
- [A `force-ready` that failed took effect later](failed-force-stays.md)
- [False heads of many producers stopped a start for good](false-heads-crowd-a-start.md)
- [A dead first RPC server hung a start](first-rpc-server-down-hangs-start.md)
- [A node whose link worked only for moments stayed ready](flickering-link-stays-ready.md)
- [A forced node was ready while it was behind](forced-node-is-ready-while-behind.md)
- [A producer that could save nothing said that it was ready](full-producer-stays-ready.md)
- [Validators that had stopped made a quorum for their sentry](gone-validators-make-quorum.md)
- [Strangers kept a node from asking for a block that it had missed](guests-starve-lists.md)
- [Two pieces of advice led a chain astray](guide-misleads.md)
- [After half of the nodes died, no restarted node became ready](half-die-and-no-restart-is-ready.md)
- [A home stays unready beside six ready peers once most public nodes have died](home-unready-among-seven-of-ten.md)
- [A node whose disk hung stayed ready](hung-disk-stays-ready.md)
- [Two joiners whose only peer died never met](joiners-whose-only-peer-dies.md)
- [A key over its share kept a restarted node unready](key-over-its-share-holds-a-start.md)
- [A node that is killed before its first check ends does not count itself](killed-before-the-first-check.md)
- [Neighbours on one private subnet made a quorum](lan-neighbours-make-quorum.md)
- [Each stranger could add 5 s to a start](late-answers-hold-start.md)
- [Blocks that were late already went before one that could be on time](late-blocks-go-first.md)
- [Claims that nobody served were waited for twice, or for as long as other blocks came](late-claims-renew-a-start.md)
- [A start waited twice for a block that nobody served](failed-block-renews-a-start.md)
- [Keys that were listed during a start had their blocks called lost](listed-late-loses-own-blocks.md)
- [A long or starved start ended without confirmed blocks](long-start-ends-without-confirmed-blocks.md)
- [A lowered rate limit kept earlier blocks out](lowered-limit-blocks-catch-up.md)
- [Two of three reachable nodes had no proof of it, and no quorum](majority-without-proof-deadlock.md)
- [Half of a bootstrap list that mixed IP families was a quorum](mixed-families-make-quorum.md)
- [A node stayed ready without a block that a narrow majority held](narrow-majority-beyond-the-census.md)
- [The dead keys of one machine kept a whole network from starting](new-keys-deadlock-start.md)
- [Among three nodes, one holder and a late answer make a node unready](one-holder-and-a-late-answer.md)
- [One restart after a scale-down stayed at `no_quorum` beside ready peers](one-restart-after-a-scale-down.md)
- [The only bootstrap node was ready without the peer that it remembered](only-bootstrap-node-ready-alone.md)
- [With one bootstrap node, homes that restart together take 8 to 10 s to become ready](only-seed-slows-starts.md)
- [An honest producer was taken for over its rate](over-rate.md)
- [A node becomes ready in a partition that begins as its start ends](partition-as-a-start-ends.md)
- [A read error at a start emptied a good table, and number 1 was signed again](read-error-at-start.md)
- [After a long partition, a slow node stayed ready without blocks that most nodes held](ready-behind-after-partition.md)
- [A node became ready in an even split, a large minority, or a partition's first seconds](ready-on-one-side-of-a-partition.md)
- [A node stayed ready while the headers of old blocks were lost](ready-while-headers-are-lost.md)
- [A start gave up on blocks that its own judge kept out](ready-with-judge-down-and-minority-holders.md)
- [Nodes that had missed a long history never took its next block](relisted-old-key-never-arrives.md)
- [A stream of expired blocks made its node unready](replay-makes-node-unready.md)
- [After 17 restarts, a replay was out of order and the downtime was forgotten](replay-order-restarts.md)
- [A chain crawled without its full nodes](restart-without-the-full-nodes.md)
- [Unchanged lists kept a node unready](set-members-keeps-unready.md)
- [A backlog of 40 MB was spared as one of 256 MiB](small-backlog-spared.md)
- [A node that started before its machine had an address took a minority for a quorum](start-before-address-minority.md)
- [A start ended ready as its only producer was unlisted](start-ends-as-its-producer-is-unlisted.md)
- [Start ignored its context before the genesis time](start-ignores-its-context.md)
- [A starved node said that it was ready while it was behind](starved-node-says-ready.md)
- [A start's own fetch used up its wait for a holder](fetch-uses-up-the-wait.md)
- [A start did not wait for a node whose address it lacked](start-skips-unlocated-nodes.md)
- [A start spared a backlog that the node had itself confirmed](start-spares-what-it-confirmed-itself.md)
- [A start gave 5 s to a push that brought nothing, from a holder that served nothing](start-waits-for-an-empty-push.md)
- [A start waited for a dead peer as long as anything else renewed the wait](starts-wait-for-silent-peers.md)
- [A node stays ready without a block that a narrow majority holds](table-misses-a-narrow-majority.md)
- [One key's trickle held up a start for hours](trickle-holds-a-start.md)
- [A bootstrap list with two literals for each node never gave a quorum](two-families-no-quorum.md)
- [The checker called a start late while it fetched from a holder that does not list the key](unlisted-holder-makes-a-start-look-late.md)
- [A node was ready without an unlisted key's old block, if its peer had holes too](unlisted-key-with-holes-on-both-sides.md)
- [A node stayed ready without an unlisted producer's block](unlisted-majority-noticed-late.md)
- [A node was unready for a moment as a corrupt holder recovered](unready-as-a-corrupt-holder-recovers.md)
- [A node is unready for a block that still comes in time](unready-for-a-block-that-comes-in-time.md)
- [Nodes that lacked nothing were unready](unready-with-nothing-lacking.md)
- [A validator was ready while its sentries still fetched what a trusted node had named](validator-outruns-its-sentries.md)
- [After visitors left, no restarted node became ready](visitors-leave-and-no-restart-is-ready.md)

## Keys that leave, and trusted nodes

- [A holder of a thief's block was asked for a missing end with each offer](guide-is-asked-with-each-offer.md)
- [Trusted nodes that lagged drew more callers, and confirmed nothing](lag-draws-callers.md)
- [New trusted nodes lifted a seal that the old ones had stated](new-trusted-nodes-lift-an-agreed-seal.md)
- [An old list sealed a returned key for good](old-list-seals-a-returned-key.md)
- [An old return lifted a seal that had been stated with a lower count](old-return-lifts-a-seal-with-a-low-count.md)
- [A block that reused an expired number expired untold](reused-number-expires-untold.md)
- [Idle keys pushed a removed producer out of the trusted nodes' list](idle-keys-push-out-a-removed-producer.md)
- [A joiner took a thief's block while it paged the trusted nodes' list](joiner-saves-while-it-pages.md)
- [A restart lost the quotes of a seal, and a 13th seal had none](restart-loses-quotes.md)
- [A seal took minutes to reach running nodes](seal-waits-behind-a-backoff.md)
- [Two replaced trusted nodes kept a seal from a follower](replaced-trusted-nodes-hide-a-seal.md)
- [A start hung while a sealing node was down](polls-renew-a-starts-wait.md)
- [Former keys slowed every start](former-keys-slow-every-start.md)
- [Adding a key strands a node that was away](added-key-strands-a-returner.md)
- [A mistyped member key silenced the right one for good](corrected-typo-silences-producer.md)
- [A crash reopened a removed key's deadline](crash-reopens-removal.md)
- [A key that was deleted five hours earlier had new blocks delivered](deleted-key-publishes-hours-later.md)
- [Blocks from before a removal count as late](earlier-blocks-count-as-late.md)
- [An edited `members` file took half a retired entry](edited-members-take-half-an-entry.md)
- [A removed key's blocks were a gap though a peer served them](evicted-former-false-gap.md)
- [A removed key's first block was lost to nodes that restarted](first-block-removed-restart.md)
- [With full lists, a removed producer was forgotten at once](former-list-overflow.md)
- [With its lock file removed, a guard could sign a number twice](guard-lock-removed.md)
- [Among 60 producers no node could join](heads-overflow-a-datagram.md)
- [A removed key's blocks were stranded if they turned up after its hour](holders-return-after-the-hour.md)
- [A joiner that still lists a sealed key takes the thief's blocks](joiner-takes-blocks-before-the-seal.md)
- [A checkpoint past a seal hid the history](checkpoint-past-a-seal.md)
- [An expired correction gives no gap (open)](expired-correction-gives-no-gap.md)
- [A checkpoint just before a seal left a node with the wrong header](checkpoint-just-before-a-seal.md)
- [A node called an end missing that it had pruned](pruned-end-is-called-missing.md)
- [A confirmed block stayed with two trusted nodes that returned late](trusted-holders-return-after-the-seal.md)
- [A key that was retired too early lost its last blocks, without trusted nodes](retired-too-early-without-trusted-nodes.md)
- [A sealed end that no peer had hid the history](sealed-end-without-a-header.md)
- [Blocks that waited for a full disk were saved after the seal](full-disk-saves-past-a-seal.md)
- [A key with the same first eight bytes sealed another](namesake-seals-a-key.md)
- [Summaries hid late votes, and kept an old seal](summaries-hide-what-polls-showed.md)
- [A thief could relabel a rejected block after the seal](thief-relabels-a-rejected-block.md)
- [A withdrawn seal opened a key that was no producer](withdrawn-seal-opens-a-key.md)
- [A node that missed a key's return kept its seal](missed-return-keeps-a-seal.md)
- [A seal that no list had overruled the end that all named](kept-seal-overrules-a-named-end.md)
- [A confirmed block stayed rejected under another label](other-label-stays-unseen.md)
- [A skipped block was sought every ten seconds](skipped-block-sought-without-pause.md)
- [Under a seal with no end, a new node took a thief's blocks](bare-seal-takes-trusted-heads.md)
- [A sealed key's corrected block stayed rejected](sealed-correction-stays-rejected.md)
- [A validator never heard of a removed key's expired blocks](base-without-a-witness.md)
- [A sealed key's gap came one block at a time](sealed-gap-one-block-at-a-time.md)
- [A thief's headers were fetched without end](sealed-headers-fetched-without-end.md)
- [Members that were sent back kept a wrong seal](echoed-members-keep-a-seal.md)
- [Retiring a key at the status's ends raised a lasting alarm](right-ends-raise-an-alarm.md)
- [A thief's blocks came in below a sealed end](thiefs-blocks-below-a-sealed-end.md)
- [Readers got gaps for a thief's pruned blocks](gap-above-a-sealed-end.md)
- [A key that was retired at a lagging node's end lost its last blocks](retired-at-a-lagging-nodes-end.md)
- [Two readers kept each other from their gaps](readers-starve-each-other-of-gaps.md)
- [One node's checkpoint stopped every new stream](checkpoint-stops-every-new-stream.md)
- [A thief's header stood for the end of a seal that named none](thiefs-record-ends-a-seal.md)
- [Nodes that joined together never got a removed producer's history](joiners-outvote-former-history.md)
- [Nodes that were each other's jury never took a returned key's blocks](jurors-wait-for-each-other.md)
- [After a change of keys a returning node lacked the old key's last blocks](key-change-strands-returner.md)
- [A key that the application removed still publishes hours later](key-removed-by-api-publishes-later.md)
- [A closed key's blocks were still stranded when their holders came late](late-holders-of-closed-keys.md)
- [With its lock file removed, two nodes shared a folder](lock-removed.md)
- [A network file with 50,000 retired keys took many seconds to load](many-retired-keys.md)
- [A node refuses the members that it has just given](members-in-force-are-refused.md)
- [A joiner gave no gap for an expired key that was retired at a wrong block](misretired-expired-no-gap.md)
- [A returner that missed a list did not take a retired history that fitted](missed-list-strands-a-returner.md)
- [A key that was retired at its failed block lost the confirmed one](old-primary-heads-name-failed.md)
- [A partition that outlasted a removal's hour stranded confirmed blocks](partition-outlasts-the-removals-hour.md)
- [A minority of accomplices extended a removed key without limit](poll-extends-removed-key.md)
- [Rejected blocks at a sealed key's end hide its whole history](rejected-end-hides-a-sealed-history.md)
- [A removed key stopped the only producer](removed-key-fills-every-disk.md)
- [A removed key's confirmed rival never reached half of the nodes](removed-key-rival-never-spreads.md)
- [Blocks that a minority confirmed after a removal never spread](removed-key-strands-confirmed-block.md)
- [A stream takes a removed key's expired block from any holder](removed-keys-expired-block-is-forged.md)
- [A removed key's own node filled every disk](removed-keys-own-node-fills-every-disk.md)
- [A removed key's sentry filled every disk](removed-keys-sentry-fills-every-disk.md)
- [A removed producer's confirmed block stayed excluded](removed-producers-block-excluded.md)
- [A restart ended a retired key's hour for witnesses](restart-ends-retired-keys-hour.md)
- [A restart let a removed key add more blocks](restart-renews-removed-key.md)
- [A key that was retired above its last block gave no note](retired-above-last-block.md)
- [A retired key's backlog filled the disk](retired-key-fills-disk.md)
- [A node never took the replacement of a retired key's block](retired-key-refuses-replacement.md)
- [A key that was retired one number early made a joiner deny a block](retired-off-by-one.md)
- [A mistyped hash under retired silently cost joiners a confirmed block](retired-wrong-hash.md)
- [A final end stranded blocks that every other node held](returning-key-strands-a-returner.md)
- [A sentry holds up every search for sealed blocks that it will not take](sentry-is-unsure-of-sealed-blocks.md)
- [A stolen key could not be sealed at its owner's last block](stolen-key-has-no-end-to-name.md)
- [A trusted node that could not save kept its place](trusted-node-that-cannot-save.md)
- [Notes on trusted nodes named the wrong cause, or none](trusted-notes-name-the-wrong-cause.md)
- [A key was in no list once its retirement was withdrawn](unretired-key-in-no-list.md)

## Judges

- [A correction was skipped where the rejected block had been pruned](correction-of-a-pruned-block-is-skipped.md)
- [A corrected block's latency was the node's uptime](corrected-block-has-the-uptime-as-latency.md)
- [The bodies of rejected blocks went ahead of missed blocks](rejected-bodies-go-first.md)
- [A lost rejected body stopped a stream without a gap](lost-rejected-body-gives-no-gap.md)
- [A judge and a lost body hung a start](judge-and-lost-body-hang-a-start.md)
- [An accepted block between two runs of rejected ones was never fetched](accepted-block-between-rejected-runs.md)
- [A block with a corrected label stayed rejected](corrected-label-never-delivered.md)
- [A deferred and a rejected version of one number kept a start from ending](deferred-and-rejected-versions-block-a-start.md)
- [One deferred block kept a start from ending](deferred-block-blocks-a-start.md)
- [Deferred blocks overloaded the judge, so a start never spared them](deferred-blocks-overload-the-judge.md)
- [A block that was deferred until it had expired never gave a gap](deferred-expired-no-gap.md)
- [A primary that deferred one block ignored its poll](deferred-link-outranks-the-poll.md)
- [Deferred messages shut out those that the judge would accept](deferred-messages-shut-out-accepted-ones.md)
- [Deferred votes were dropped long before they expired](deferred-votes-dropped-early.md)
- [A node misjudged whether a closed history fitted](history-sized-by-guess.md)
- [A `JudgeBlock` that hung froze its node](hung-judge-freezes-the-node.md)
- [Blocks of mixed sizes made a node misjudge whether a history fits](mixed-sizes-misjudge-a-history.md)
- [A message that was rejected and then posted came twice](once-rejected-message-comes-twice.md)
- [A producer never learnt that its peers rejected its block](own-block-rejected.md)
- [A node whose judge was down passed its probe, and lost votes in silence](ready-while-the-judge-is-down.md)
- [A rejected block below the base was never judged again](rejected-below-base-never-rejudged.md)
- [Rejected blocks that a node has judged before stop a reader below its base](rejected-block-stops-old-reader.md)
- [One key's rejected blocks hid another's from the status](rejected-block-unnamed.md)
- [A judge was never asked again about a block that the others built on](rejected-for-good.md)
- [A run of rejected blocks made a node unready](rejected-run-makes-node-unready.md)
- [A run of rejected blocks prolonged a start](rejected-run-prolongs-start.md)
- [Replaced blocks that all judges defer kept a restart unready](replaced-deferred-blocks-keep-a-restart-unready.md)
- [A deferred branch with the same last bytes lost the poll that it had won](same-last-bytes-deferred.md)
- [A slow judge failed at every try](slow-judge-never-catches-up.md)
- [A producer that was slow to answer had most nodes store its rejected bodies](slow-producer-spreads-rejected-bodies.md)
- [A message among dead judges reached too few of them](too-few-dead-judges-are-tried.md)

## The disk and the store

- [Unsaved blocks shut out a consumer's next block](unsaved-blocks-shut-out-the-next.md)
- [One refused block stopped other producers](one-refused-block-stops-others.md)
- [After a restore, the application's true acknowledgement kept the disk full](ack-after-restore-keeps-disk-full.md)
- [Acknowledgements got 507 while another program kept the disk full](acks-lose-the-race-for-room.md)
- [The backlog was 0 while a producer's blocks waited for room](backlog-omits-limited.md)
- [A restored node showed a wide block that it lacked](backup-has-a-stage-with-holes.md)
- [A nearly full store with a consumer saved four blocks a second](batch-is-taken-for-a-hole.md)
- [`cannot_save` stayed after the room was back](cannot-save-outlasts-full-disk.md)
- [Removing a key from a full node freed no room](compaction-fills-small-disk.md)
- [A block that was pending beyond retention went as soon as it was confirmed](confirmed-late-pruned-at-once.md)
- [`CreateGuard` could fail and leave its record](create-guard-error-after-commit.md)
- [One damaged inode in the store stopped the start](damaged-inode.md)
- [Idle connections kept a node from saving blocks](descriptor-limit.md)
- [Drafts wait on a node that cannot keep up with its key's other node](drafts-left-on-a-slow-disk.md)
- [Each sibling took a sync of its own](each-sibling-takes-a-sync.md)
- [A busy key took room from the others' equal parts](equal-part-not-kept.md)
- [Evicted blocks came back after a restart](evicted-blocks-reappear.md)
- [An only holder's false age makes joiners skip a live block](false-age-skips-a-live-block.md)
- [One peer's false age took a block out of the window](false-age.md)
- [Blocks above a hole left no room for a far larger one](far-larger-block-shut-out.md)
- [A sibling's fetched parent kept a tight disk full](fetched-parent-keeps-a-tight-disk-full.md)
- [A killed `follow --out` left `.writing-*` files for good](follow-leaves-temp-files.md)
- [Another network's store was served as this network's](foreign-store-delivered.md)
- [The node did not start on a full ext4 disk](full-disk-no-start.md)
- [Nodes behind NAT missed blocks while their common peers had full disks](full-disks-part-nodes-behind-nat.md)
- [No guarded key could sign under the systemd unit](guard-is-read-only-under-the-unit.md)
- [A node that was restored from a hot backup kept its disk full](hot-backup-ack-keeps-disk-full.md)
- [A backup of a running node opened with a false `damaged_file`](hot-backup-false-damage.md)
- [A backup of a running node could lack `members`](hot-backup-lacks-members.md)
- [An idle producer counted as active after a restart](idle-producer-counts-as-active.md)
- [A read that raced with a save could get 404 for the block](just-saved-block-denied.md)
- [Late blocks spread only while enough holders with the same room were in reach](late-blocks-need-their-replicas.md)
- [A rival that is the last block to fit keeps a consumer's store full](late-rival-keeps-disk-full.md)
- [Later blocks filled a share of the disk, and kept an earlier one out](later-blocks-fill-share.md)
- [After a catch-up from one holder, disks of the documented size filled](lone-age-fills-the-disks.md)
- [Raising `retention` handed expired forks to every reader](longer-retention-revives-expired-fork.md)
- [A producer that lost its disk can sign a number again](lost-disk-reuses-number.md)
- [A lost disk in a partition signs a number again](lost-disk-signs-a-number-again.md)
- [A store that had lost `heads.log` took itself to have missed nothing](lost-journal-ready-early.md)
- [After a limit was lowered, a restored node blamed an honest producer for good](lowered-limit-blames-producer.md)
- [A refused change of members took effect at the next restart](members-error-takes-effect.md)
- [Setting the members on a full disk answered 500](members-full-disk-500.md)
- [After a long stop, a full node makes no room from quiet keys](no-room-from-quiet-keys.md)
- [A publish failed on a healthy disk after an earlier fault](own-block-needs-lost-table.md)
- [A key with no room for its earlier blocks got `busy` without end](own-history-over-share-stops-key.md)
- [A peer's part was wrong for a node with less room](parts-of-unequal-rooms.md)
- [Nodes fetched again the blocks that they had just pruned](pruned-blocks-return.md)
- [One passing read error let pruning delete a block's only copy](read-error-deletes-block.md)
- [With the documented disk, 30 minutes down left a node unready for over an hour](reboot-needs-more-disk.md)
- [Two recipes in the manual did not run as printed](recipes.md)
- [Blocks fetched for a stream were pruned before it had read them](refetched-blocks-pruned.md)
- [A block that the disk refused still used its key's rate](refused-block-uses-rate.md)
- [A relaunch silenced a new validator](relaunch-silences-a-new-validator.md)
- [The disk reserve drained while another program kept the disk full](reserve-leaks-away.md)
- [A growing reserve took a small disk's last byte, and never shrank](reserve-takes-the-margin.md)
- [A reset with the same genesis file silences a validator with a new disk](reset-with-the-same-genesis-silences-a-validator.md)
- [A restart hands readers a pruned sibling, without `possible`](restart-hands-over-pruned-sibling.md)
- [A restored block was served with false proofs](restore-after-beta-change.md)
- [A node that is restored from before its first peer is ready at once](restore-before-first-peer.md)
- [The manual's restore did nothing for a node that had stopped](restore-recipe-skips-dead-node.md)
- [A restored producer refused plain publishes for an hour](restore-refuses-plain-publishes.md)
- [After a restore, the retry of a request that never arrived gets `ambiguous`](restore-refuses-retries.md)
- [A restored folder gave receipts before it was on disk](restore-then-power-cut.md)
- [A restored node was ready while it lacked a quarter of a key's blocks](restored-node-ready-and-late.md)
- [A restored producer at its disk limit never pruned, saved or got ready](restored-producer-never-prunes.md)
- [A retired key fills a returning node's disk](retired-key-fills-a-returners-disk.md)
- [A node whose peers were its servers of state sync repeated transactions](rpc-servers-taken-for-private-peers.md)
- [The manual's backup worked only once](second-backup-nests.md)
- [A number that was used again could be pruned early](second-reuse-pruned-early.md)
- [A backlog on a slow disk took a sync for each block](slow-disk-one-block-a-sync.md)
- [A node whose syncs are slow fell behind a heavy load](slow-syncs-fall-behind.md)
- [A wide block counted against its own share](stage-shrinks-its-own-share.md)
- [A start failed on the write-back error of the last run](start-fails-on-an-old-write-back-error.md)
- [One failed stat at a start deleted a consumer's blocks below the base](stat-error-deletes-segment.md)
- [State sync never found a snapshot](state-sync-never-finds-snapshots.md)
- [Two data folders could share one store](store-shared-by-link.md)
- [A nearly full node fetched no old block at all](tight-disk-stream-waits.md)
- [A removed key's block that did not read back got the wrong answer](unlisted-keys-damaged-block.md)
- [After an upgrade, pruned blocks came again](upgrade-repeats-pruned-blocks.md)
- [A store that was out of reach for a moment was deleted when it came back](volume-returns-blocks-deleted.md)
- [After a long outage, nodes with empty disks were called late](wiped-node-called-late.md)

## Links, the push and the pull

- [A relay that has just restarted cannot know what it has pushed (open)](a-restart-forgets-what-was-relayed.md)
- [Abandoned drafts broke the bound on the relays' upload](abandoned-drafts-break-upload-mean.md)
- [An acknowledgement that was cut off after a power loss was forgotten with no note](ack-cut-off-after-power-loss.md)
- [All nodes insisted on the first holder of a block that was held up](all-insist-on-the-first-holder.md)
- [Manifests without shreds made a node decline live pushes](bare-manifests-keep-pushes-out.md)
- [A block waited unsigned at its producer, for an uplink that had room](block-waits-unsigned.md)
- [The checker counted a node's buckets long before a late push](buckets-counted-before-the-push.md)
- [Catch-up kept a recovered downlink from being measured](catch-up-hides-a-recovered-downlink.md)
- [After a partition, a slow link idled for over 3 s of its 10](catch-up-idles-after-a-partition.md)
- [After a long outage, a node trips its guard against floods again (open)](catch-up-trips-a-known-guard.md)
- [Catch-up left three quarters of the link to any push, however slow](catch-up-yields-to-slow-push.md)
- [Fast relays that a partition had just cut off broke the bound on a block's mean](cut-off-relays-break-the-mean.md)
- [What an interface's queue cuts off a run is not counted](cut-runs-not-counted.md)
- [Dead holders counted as sure to answer](dead-holders-count-as-sure.md)
- [Requests to dead holders left a slow link idle](dead-holders-use-the-pace.md)
- [Behind a policer with a small burst, a node got almost no blocks](downlink-policer-with-a-small-burst.md)
- [A short outage throttled the catch-up after a long one](false-guard-throttles-catch-up.md)
- [Among three or four nodes, the relays of a block were over their mean](few-relays-over-the-mean.md)
- [A relay that had forgotten what it spent on a block pushed it again](forgotten-budget-spent-again.md)
- [Four busy producers took nodes over 512 MB](four-producers-exceed-512-mb.md)
- [A downlink that fell far below the rate of the votes was never measured again](full-downlink-not-measured.md)
- [Nobody supplied the shreds that all askers lacked of a stripe](gaps-in-a-stripe.md)
- [A stripe of which a part had left did not count in its relay's bound](half-sent-stripes-were-refunded.md)
- [Pushes that their relays had held back were topped up](held-back-pushes-are-topped-up.md)
- [Relays that did no work were counted on to keep the mean](idle-relays-thin-the-mean.md)
- [On links with a queue or jitter, a partition is taken for a jam](jitter-and-a-partition-look-like-a-jam.md)
- [The last shreds of a catch-up took up to six round trips](last-shreds-take-many-round-trips.md)
- [Late blocks and upload for which the bytes or cycles do not fit (open)](late-for-want-of-capacity.md)
- [A relay that a partition had just cut off pushed to everybody](lone-relay-pushes-into-partition.md)
- [One lost message wrote a peer off for a block](lost-message-ends-seeking.md)
- [After one lost request, an old block waited for most of the backlog](lost-request-sends-block-last.md)
- [Members that relay nothing raise the run's upload over its bound (open)](members-that-relay-nothing.md)
- [Dead holders that were near went ahead of live ones that were far](near-dead-holders-go-first.md)
- [A late block was set aside when it was nearly whole](nearly-whole-block-set-aside.md)
- [A node whose backlog takes its link about 10 s gets the last blocks late (open)](no-margin-for-far-joiners.md)
- [An old block waited until all later ones had come](old-blocks-out-of-order.md)
- [The only holder of a backlog sent the same stripes again and again (partly open)](one-slow-holder.md)
- [The only relay of members behind NAT refuses casts that fit](only-relay-refuses-casts-that-fit.md)
- [Outages were taken for a guard against floods](outages-throttle-a-sound-downlink.md)
- [The last holder of a block believed for 90 minutes that it had spread](poll-believed-too-long.md)
- [A relay in a healthy network took itself to be cut off](push-misses-nodes-at-beta-one.md)
- [A redirect that is withdrawn unsent is dropped](withdrawn-redirect-is-dropped.md) (open)
- [A push that had queued was awaited for seconds after it had ended](queued-push-is-awaited-in-silence.md)
- [Behind a guard with a small burst, blocks were late](real-guard-makes-blocks-late.md)
- [A node whose downlink had recovered went on missing votes](recovered-downlink-starved.md)
- [The first large block after a downlink's recovery was slow](recovered-downlink-stays-slow.md)
- [An uplink that had recovered was not measured again](recovered-uplink-stays-slow.md)
- [After a partition, refused pulls left the downlink idle](refused-pulls-leave-the-downlink-idle.md)
- [A relay panicked on a Need after a top-up](relay-panics-on-need-after-top-up.md)
- [A replica beyond a relay counts twice when it gets a new key](relayed-replica-counts-twice.md)
- [Jitter that reorders made a fast link read as a slow one](reordering-collapses-the-link.md)
- [Reordered datagrams cut a sound downlink to 1 Mbit/s](reordering-throttles-a-downlink.md)
- [A paused relay put other nodes' replays out of order](replay-order-paused-relay.md)
- [Replays made a relay push an unsaved block without bound](replay-to-unsaved-block.md)
- [Replayed manifests put an honest producer over its rate](replayed-manifests-over-rate.md)
- [A restart made a holder forget its upload budget](restart-forgets-budget.md)
- [A resumed push began again from its first stripe](resumed-push-begins-again.md)
- [Each resumed push had the producer's whole bound](resumed-push-has-new-bound.md)
- [Each of several lost blocks was waited for anew](scattered-losses-wait-each.md)
- [A peer was asked for scraps of one block while it held another whole](scraps-before-whole-block.md)
- [A downlink that had looked shallow stayed slow after it recovered](shallow-flow-hides-a-recovery.md)
- [Crowded shared links collapsed, and stayed so](shared-links-collapse.md)
- [A slow downlink held up the nodes that it served or relayed for](slow-downlink-misleads-others.md)
- [A link slower than the chain worked on the wrong live block](slow-link-begins-wrong-block.md)
- [A slow link left a block four fifths done, for one that could have waited](slow-link-drops-a-block-near-its-end.md)
- [A request that came slowly was aborted](slow-request-is-aborted.md)
- [A slow uplink with jitter was underrated](slow-uplink-under-jitter-is-underrated.md)
- [Peers kept to a fallen downlink for 15 s after it had recovered](stale-downlink-claim-loses-votes.md)
- [A relay sent late shreds to members that it had sent no manifest](stragglers-without-a-manifest.md)
- [A replay with an inflated height had surplus stripes relayed again](surplus-stripes-relayed-again.md)
- [A producer on TCP stayed slow after its uplink had dipped](tcp-uplink-stays-slow-after-a-dip.md)
- [A claimed downlink of 1 kbit/s kept a block in flight for hours](tiny-downlink-keeps-flights.md)
- [Two bodies with one Ref could end a node](two-bodies-with-one-ref-panic.md)
- [A node tripped its provider's guard against floods again and again](udp-flood-guard.md)
- [A producer behind a policer with a burst of 5 kept to 1 Mbit/s](uplink-policer-with-the-default-burst.md)

## The overlay, sessions and NAT

- [A node that nobody remembered counted itself, and a number was confirmed twice](address-filter-nat-counts-itself.md)
- [A sentry that did not list a key gave its validator a false gap](blind-sentry-false-gap.md)
- [One bootstrap node of three was taken for a majority](bootstrap-minority.md)
- [A reload that removed the last bootstrap address left the node unready](bootstrap-reload-stale.md)
- [Validators got almost no blocks behind sentries with tight uplinks](busy-sentries-starve-validators.md)
- [A node without UDP stayed on it if all its peers called first](called-node-never-moves-to-tcp.md)
- [A crash forgot five minutes of addresses](crash-forgets-new-addresses.md)
- [Nobody called a node that had died just after a restart](crash-looped-node-is-not-called.md)
- [A crowd drew more bytes than it sent](crowd-draws-more-than-it-sends.md)
- [Sentries that were cut off answered a poll for the network](cut-off-sentry-votes-alone.md)
- [A sentry that was cut off and then restarted left its validator's votes uncounted](cut-sentry-restart-uncounted.md)
- [A deleted key's blocks behind a sentry gave a gap after ten minutes](deleted-key-behind-sentry-false-gap.md)
- [A node that had lost all its contacts took up to 9 s to use the one node on its side](deserted-node-keeps-its-dead-contacts.md)
- [Nodes never met through a bootstrap node that was listed by both families](dual-stack-no-mesh.md)
- [A validator whose sentry was listed by both families never got ready](dual-stack-sentry-never-ready.md)
- [Some forged headers cost a signature check each, and brought no ban](forged-headers-bring-no-ban.md)
- [Behind two sentries, a removed producer's confirmed blocks were excluded](former-behind-two-sentries.md)
- [A producer behind NAT stayed pending beside contacts that could not save](full-contacts-strand-a-nat-producer.md)
- [A full sentry shut out its validator](full-sentry-shuts-out-its-validator.md)
- [A sentry that could not save stopped its validator's confirmations](full-sentry-stops-confirmations.md)
- [A full TCP port shut out the sentry's validator](full-tcp-port-shuts-out-a-validator.md)
- [A node behind NAT stayed in every `peers` file](homes-stay-in-peers-files.md)
- [Two nodes behind NAT stayed without a session](homes-without-a-session.md)
- [After clocks were set back, a validator behind a restarted sentry lost every vote](lap-unknown-behind-a-restarted-sentry.md)
- [A site with most of the nodes lost UDP and tried no TCP](large-site-tries-no-tcp.md)
- [The death of one of two sentries stopped all voting](last-sentry-stops-votes.md)
- [A validator signed number 1 again, because its sentry did not list its key](listed-behind-sentry-signs-again.md)
- [Two ways in which a lone node was called too late](lone-nodes-are-called-late.md)
- [A sentry with no contact never voted again after its validator was down](lone-sentry-never-votes-again.md)
- [A validator whose sentry was the only public node could not publish after a lost disk](lone-sentry-poll-never-ends.md)
- [A peer at another node's old address counted twice](moved-peer-counts-twice.md)
- [Open: joiners that cannot serve each other use up the budget for catch-up](nat-joiners-starve.md)
- [A node behind NAT counted itself in a majority](nat-node-counts-itself.md)
- [The NAT test looked for a temporary address before the kernel had it ready](nat-test-looks-before-its-address-is-up.md)
- [Behind a new sentry, a key's expired blocks were called lost](new-sentry-false-lost-block.md)
- [A new sentry's search did not reach another sentry's validator](new-sentry-search-skips-private-holder.md)
- [A validator said `no_peers` while its sentry answered](no-peers-though-sentry-answers.md)
- [An older mapping hid a forwarded port](older-mapping-hides-a-forwarded-port.md)
- [One contact kept every new node unready](one-contact-blocks-join.md)
- [One lying contact made a node give up blocks that four others held](one-contact-skips-blocks.md)
- [One full sentry stopped all confirmations of a validator that had just enough sentries](one-sentry-of-enough-stops-confirmations.md)
- [A validator with one sentry stuck at a height](one-sentry-validator-sticks-at-a-height.md)
- [A reachable node took two lost datagrams for a NAT](open-node-takes-loss-for-nat.md)
- [A majority of the `peers` file was not seen on machines with several addresses](peers-file-misses-second-address.md)
- [A poll was decided by the side on which the block had failed](poll-counts-the-failed-side.md)
- [During an upgrade, only the nodes with the key were polled](poll-ignores-release-peers.md)
- [A deserted node did not call those that were named as punchable](punchable-nodes-are-never-called.md)
- [After all nodes restarted, most relays relayed nothing for a minute](reach-unknown-after-all-restart.md)
- [A relay that was back from TCP never relayed again](relay-back-from-tcp-stays-unknown.md)
- [A restart forgot the only address that was left](restart-forgets-the-last-address.md)
- [Partly fixed: members that relay nothing starve honest nodes behind NAT](riders-starve-nodes-behind-nat.md)
- [The scouts of 16 topics used up a subnet's handshakes](scouts-use-up-a-subnets-handshakes.md)
- [Sentries filled their validator's downlink with copies of each vote](sentries-flood-validator.md)
- [A validator ran on one sentry after two had swapped addresses](sentry-address-never-redialed.md)
- [A sentry said no for a validator that it had hardly asked](sentry-budget-false-gap.md)
- [A sentry confirmed a guess of its validator's address or ID](sentry-confirms-a-guess.md)
- [Behind a sentry, a block was called lost that the network held](sentry-makes-false-lost-block.md)
- [A sentry named its validator's address](sentry-names-its-validator.md)
- [A sentry panicked on streamed blocks](sentry-panics-on-streamed-blocks.md)
- [A validator and its sentry vouched for each other](sentry-readiness.md)
- [A sentry that had just restarted said no for its validator](sentry-restart-false-gap.md)
- [A restart of its sentries let a removed key publish again](sentry-restart-reopens-removed-key.md)
- [Over 256 searches at a sentry never ended](sentry-search-table-thrashes.md)
- [A sentry did not ask its other validators before a block was called lost](sentry-skips-its-validators.md)
- [A sentry served its own validator at a trickle](sentry-starves-its-validator.md)
- [A sentry that stopped cleanly dropped its validator's votes](sentry-stop-drops-votes.md)
- [A primary that was cut off with its sentry built on its failed block](sentry-votes-for-failed-version.md)
- [A sentry that was cut off swallowed its validator's votes](sentry-votes-uncounted.md)
- [Session keys did not come from the system's generator](session-entropy.md)
- [A mapping that was granted for less than a minute lapsed](short-lease.md)
- [A call by TCP was kept though nothing answered on it](silent-tcp-call-is-kept.md)
- [A site that lost UDP never tried TCP](site-without-udp-tries-no-tcp.md)
- [Sixteen subnets could shut a service](sixteen-subnets-shut-a-service.md)
- [Strangers used up the budget from which a node answers its contacts](strangers-spend-answer-budget.md)
- [Callers by TCP set a node's UDP address](tcp-callers-set-the-address.md)
- [A burst of TCP calls took all descriptors](tcp-calls-take-all-descriptors.md)
- [The uplink stayed at its first guess on TCP](tcp-uplink-stays-at-first-guess.md)
- [Two sentries choked a validator on TCP](two-sentries-choke-a-validator-on-tcp.md)
- [Catch-up piled up before a TCP connection](catch-up-piles-up-before-a-connection.md)
- [The surplus of a push waited in many connections](surplus-waits-in-many-connections.md)
- [A pull that waited behind a retransmission was asked of another peer](pull-on-tcp-is-asked-twice.md)
- [A producer on TCP overfilled its uplink](producer-on-tcp-overfills-its-uplink.md)
- [A firewalled TCP port kept a publish pending](firewalled-tcp-port.md) (open for unlisted replicas)
- [A site with most of the nodes and the bootstrap nodes tried no TCP](site-with-the-bootstrap-nodes-tries-no-tcp.md)
- [Two nodes took each other's TCP connection](two-ends-take-each-others-connection.md)
- [Peers without UDP put off a node's return to it](peers-without-udp-put-off-the-return.md)
- [Full uplinks starved a node on TCP](udp-squeezes-out-a-connection.md)
- [A downlink on TCP was overrated many times](tcp-downlink-overrated.md)
- [A node on TCP got no block on a path of 1,400 bytes](tcp-on-a-narrow-path.md)
- [Requests were refused when their origin had used up its handshakes](topics-use-up-the-handshakes.md)
- [One key on two nodes behind different sentries gave no note](twin-behind-sentries.md)
- [Both sides of a partition had most of one bootstrap list](two-quorums-of-one-bootstrap-list.md)
- [A sentry that its validator had never met counted as the outside](unmet-sentry-acknowledges-votes.md)
- [Each renewal left another UPnP mapping behind](upnp-no-renewal.md)
- [Some UPnP routers never mapped the port](upnp-permanent-only.md)
- [A validator stayed ready while its only sentry was cut off](validator-behind-cut-off-sentry.md)
- [A hidden validator called its earlier peers](validator-calls-old-peers.md)
- [A sentry and its validator lost votes in an outage that a plain node rides out](validator-loses-votes-its-sentry-recovers.md)
- [Validators behind sentries did not count as replicas](validators-are-no-replicas.md)

## Votes

- [A member whose only peers were behind NAT lost its votes untold](member-among-nat-peers-loses-its-votes.md)
- [The checker blamed a voter for refusing casts while all its peers had wrong clocks](all-peers-have-wrong-clocks.md)
- [The example chain could stop with one validator dead and one behind](bft-deadlock.md)
- [A brief outage held a voter's blocks back for as long as it voted](brief-outage-throttles-a-voters-blocks.md)
- [A node took its own catching up for an overload](catching-up-is-taken-for-an-overload.md)
- [Changing groups hid a loss from a lasting stream](changing-groups-hide-a-loss.md)
- [After clocks stepped, readers were told of missed votes that they had had](clock-steps-count-votes-as-missed.md)
- [No votes arrived while all clocks passed through the same time again](clocks-set-back-lose-votes.md)
- [A vote was cast after its client had closed the request](closed-vote-still-cast.md)
- [Votes that a relay confined to a few nodes were never sent again](confined-votes.md)
- [A quiet voter whose link failed accepted votes, and nothing counted them](cut-voter-uncounted.md)
- [A voter sent to its dead carrier alone](dead-carrier.md)
- [Votes were counted as not spread because a witness did not list their voter](declining-witness.md)
- [Votes that a stream never carries took up its backlog](early-votes-fill-backlog.md)
- [A loud voter loses votes when its uplink falls to a twentieth](fall-to-a-twentieth.md)
- [A restarted voter's first votes are lost after clocks are set back (open)](first-votes-in-a-spent-lap.md)
- [Full uplinks of the relays lost accepted votes](full-uplinks-lose-accepted-votes.md)
- [A reader of one group was slow for other groups' votes](group-reader-is-slow-for-others-votes.md)
- [One vote that came late is reported as lost, again and again, by every node](hearsay-counts-a-lost-vote-for-ever.md)
- [Large vote extensions halted a chain](large-extensions-halt-the-chain.md)
- [Large votes were lost long after an uplink fell](large-votes-lost-after-an-uplink-falls.md)
- [5,000 votes of 1 KB a second do not reach a node on 50 Mbit/s (open: they do not fit)](large-votes-on-fifty-mbit.md)
- [The last sentry refuses some casts, and counts votes that every live node got](last-sentry-refuses-and-overcounts.md)
- [The votes of a voter that was listed late were counted twice](late-listed-voter-counted-twice.md)
- [One lying peer raises every node's count of missed votes](liar-raises-missed-counts.md)
- [A key that copied a voter's first 12 bytes silenced it](lookalike-key-silences-a-validator.md)
- [A change of groups hid a loss, or doubled its count](loss-falls-between-census-and-accounts.md)
- [No rule held lost votes to their counters](lost-votes-unchecked.md)
- [One voter kept the judge from all the others](loud-voter-fills-the-judges-queue.md)
- [A member that reached no holder lost all votes in silence](member-reaches-no-holder.md)
- [Members without a bridge lost votes in silence](members-without-a-bridge-lose-votes-untold.md)
- [Late votes were not fetched from a trusted node](trusted-polls-skip-owed-votes.md)
- [A restarted sentry dropped its validator's accepted votes](restarted-sentry-drops-accepted-votes.md)
- [Two unready members got no bridge](unready-members-get-no-bridge.md)
- [A member behind one bridge lost a fifth of the votes](one-bridge-starves-its-member.md)
- [`VoteStream.Next` showed a loss of unknown size as none](next-shows-a-loss-as-none.md)
- [A node that had been cut off delivered votes that were up to 20 s old](old-votes-after-a-partition.md)
- [Votes that waited for the processor in an owed slot were in no counter](owed-votes-counted-late.md)
- [A voter counted its own votes as vote_never_came](own-votes-never-came.md)
- [After a partition, neither side counted the other's votes](partition-votes-uncounted.md)
- [A passed vote that came before its height was lost](passed-vote-outruns-its-height.md)
- [A paused node counted nine times the votes that it lacked](paused-node-counts-copies.md)
- [A paused voter's last votes were lost in silence](paused-voter-loses-votes-untold.md)
- [Nobody was told of the votes that died with their voter's power](power-loss-hides-a-voters-last-votes.md)
- [Restarted nodes never got some votes of their window](quick-restarts.md)
- [A voter refused casts for seconds after its downlink had recovered](recovered-downlink-unmeasured.md)
- [Schedules that change groups found six more faults](regrouped-schedules-find-silent-losses.md)
- [A stream that took up a group again lacked its window](regrouped-stream-loses-its-window.md)
- [Rejected votes hid lost ones from a reader of groups](rejected-votes-hide-lost-ones.md)
- [A node that restarted in a storm missed votes of its window, and did not count them](restart-in-a-storm.md)
- [A reader was not told of the votes that its node had lost](restart-on-a-full-link-loses-votes.md)
- [Restarted holders hid a loss from readers of groups](restarted-holders-hide-a-loss-from-groups.md)
- [A large vote's proof did not survive CBOR](rust-proof-fails-in-cbor.md)
- [The Rust client lost votes in silence across a restart](rust-votes-break-is-dated-late.md)
- [The Rust client repeated votes for a slow reader](rust-votes-repeat-after-a-restart.md)
- [A sentry whose judge was down swallowed its validator's votes](sentry-judge-down-swallows-votes.md)
- [Votes that were shed in a flood were in no counter of their voter](shed-votes-uncounted.md)
- [One slow node made healthy voters lose votes for everybody](slow-bystander.md)
- [Lost packets or a dead holder made a slow reader take all groups](slow-reader-takes-all-groups.md)
- [A node that started without its network did not count all of its first window](slow-start-loses-votes-uncounted.md)
- [A slow bystander was a witness against a healthy carrier](slow-witness.md)
- [After peers restart and all clocks step back, lost votes are undercounted](step-back-hides-lost-votes.md)
- [A clean stop dropped accepted votes](stop-drops-votes.md)
- [A storm loses votes on machines that cannot verify them (counted, not fixed)](storm-short-of-cpu.md)
- [Nodes with one key lost votes](twins-shut-each-other-out.md)
- [Nodes with one key missed votes in silence](twins-stay-ready-and-miss-votes.md)
- [Votes that arrive unanswered count as not spread](unanswered-votes-count-as-unspread.md)
- [A voter that no peer would hear accepted casts for ever](unheard-voter-accepts.md)
- [An unlisted voter's votes were fetched again at every poll](unlisted-votes-fetched-again.md)
- [vote_not_spread counted votes that every node had](unspread-counts-too-many.md)
- [A restarted node lacked a vote when a short run ended](vote-came-after-the-run.md)
- [The checker took a vote for older than the time that it carried](vote-cast-microseconds-before-a-start.md)
- [Votes cast in rounds were lost at a downlink that had room](vote-rounds.md)
- [A vote that waited while its node stopped got 500](vote-stop-500.md)
- [A voter refused casts that two of its peers would have taken](voter-overlooks-its-takers.md)
- [A voter hung when its only sentry stopped](voter-spins-when-last-peer-leaves.md)
- [Votes that died with their voter were in no counter](votes-die-with-voter.md)
- [Votes that passed while a node was paused or cut off were in no counter](votes-missed-while-away.md)
- [Votes that a node and its only peer both missed are not counted at that node](votes-missed-with-only-peer-uncounted.md)
- [A node that was far behind verified votes that then expired](votes-verified-in-vain.md)
- [A replayed window held votes over 20 s old](window-replays-votes-over-20-s-old.md)
- [A node with a wrong clock dropped every vote, and told no reader](wrong-clock-drops-votes-silently.md)

## Head starts and streamed publishes

- [Begin kept its caller's spans](begin-keeps-its-callers-spans.md)
- [Small chunked requests got 429 from an idle node](chunked-acks-busy.md)
- [The collector stayed eager after the pool had emptied](collector-stays-eager.md)
- [A form without spans=true became the block](form-without-spans-is-the-block.md)
- [Streamed blocks kept the plain one before them from a slow link](hints-shut-out-a-plain-block.md)
- [A push that had ended kept the downlink from its own pull](ended-push-starves-its-pull.md)
- [The pool took twice its memory](pool-takes-twice-its-memory.md)
- [A quiet builder lost its streamed block](quiet-builder-loses-its-block.md)
- [An oddly encoded proposal panicked the next proposer](reproposed-block-panics.md)
- [Spans in a pipe hung a publish](spans-fifo-hangs-publish.md)
- [Spans were read before their builder had run](spans-read-before-the-builder.md)
- [A streamed publish hung on a frozen node](streamed-command-hangs-on-frozen-node.md)
- [Streamed retries never fitted their key's rate](streamed-retry-never-fits-rate.md)

## Topics, streams between peers and services

- [A closed listener stayed a provider](closed-listener-stays-a-provider.md)
- [A topic that closed beside its node could report nothing](closing-a-topic-and-its-node-together.md)
- [A peer dialed over TCP panicked a later catch-up](dial-peers-panics.md)
- [A dial failed on a connection that had just ended](dial-races-its-dead-connection.md)
- [An answer was held until the service had read its request](early-answer-is-held.md)
- [A node panicked when a subscriber left a busy topic](ended-link-crashes-the-node.md)
- [A failed request was run 17 times](failed-request-is-run-many-times.md)
- [A peer could forge the proof that a node is reachable](forged-dial-backs.md)
- [A node behind NAT did not dial a peer that had moved](moved-peer-is-not-dialed.md)
- [A ninth topic was never linked](ninth-topic-is-never-linked.md)
- [A dial got ErrAborted from a service that only writes](overtaken-dial-is-aborted.md)
- [Posts to subscribers of the last release filled the queue](posts-to-old-subscribers-get-busy.md)
- [Nodes of an older release hid a provider](provider-hidden-by-old-holders.md)
- [A provider was forgotten in a rolling restart](provider-is-forgotten-in-a-rolling-restart.md)
- [Reachable nodes did not count themselves where no dial-back comes from a new port](reachable-without-second-port.md)
- [A repost could not cross relays that had taken the message](repost-stops-at-relays.md)
- [A restart committed failed transactions again](restart-commits-failed-transactions-again.md)
- [A restarting provider said that it had no such service](restarting-provider-denies-its-service.md)
- [Accepted subscriptions stopped the next start](saved-topics-stop-the-start.md)
- [Leftovers stopped all reposts](stuck-transactions-stop-all-reposts.md)
- [A subscriber was deaf after an outage](subscriber-is-deaf-after-an-outage.md)
- [The topic committed failed transactions again, with no fault](topic-commits-failed-transactions-again.md)
- [Subscribers behind NAT in one subnet missed messages](subscribers-of-one-subnet-miss-messages.md)
- [A topic could not be left after the API had restarted](topic-outlives-its-server.md)
- [A second Close of an old server stranded a later one's topics](second-close-strands-topics.md)
- [Two restarts committed posts again](two-restarts-commit-posts-again.md)
- [A hidden validator with a topic gave its address away](validator-with-topic-leaks-address.md)
- [Posts that waited shut out blocks](waiting-posts-shut-out-blocks.md)
- [Subscribers that reject or lie hid a message from the others](withholders-hide-a-message.md)

## The API, the command and operations

- [No alert told of a cut or a stopped chain, and a correct seal kept one firing](alerts-miss-a-cut-and-fire-for-a-seal.md)
- [A dead signer showed nowhere](dead-signer-shows-nowhere.md)
- [The Kubernetes manifest confirmed nothing](manifest-confirms-nothing.md)
- [After a pause of the node, a sound upload was called invalid](paused-node-calls-an-upload-invalid.md)
- [The Rust producer made two blocks of one draft](rust-producer-repeats-an-ambiguous-try.md)
- [A signer in Rust could not refuse](rust-signer-cannot-refuse.md)
- [The note on a signer missed a wrong key, and outlasted two old failures](signer-note-misses-a-wrong-key.md)
- [Readers that had vanished kept their places](vanished-readers-keep-their-places.md)
- [`publish --producer` with a key of zeros signed with the node's own](zero-producer-signs-with-the-nodes-key.md)
- [Large answers took memory without a bound](answers-memory.md)
- [All kinds of request at once outgrew the stated memory](api-memory-all-kinds.md)
- [Requests within the limits took gigabytes](api-memory.md)
- [Bytes were counted among events](bytes-among-events.md)
- [A cursor with a line end was called damaged](cursor-with-a-line-end.md)
- [Each edited file had a reader of its own](edited-lists-are-misread.md)
- [A Hello's flag was acted on before it was authenticated](hello-flag-unauthenticated.md)
- [Acknowledgements that were cut off `consumers.log` were forgotten with no note](lines-cut-off-consumers-log.md)
- [The node died when the reader of its log did](log-reader-exits.md)
- [A full log pipe stopped the event loop](log-stall.md)
- [Two notes with one code made /metrics answer 500](metrics-500.md)
- [Scrapes with bodies stopped publishes and votes](metrics-port-takes-upload-memory.md)
- [No alert fired for a node that reached no holder of votes](no-alert-without-a-holder.md)
- [`LarkcastNoPeers` fired for a network of one](no-peers-alert-on-lone-node.md)
- [A node that had stopped saving a producer's blocks raised no alert](over-share-no-alert.md)
- [A node waits in silence for a body that its peers have passed](passed-body-is-awaited-in-silence.md)
- [The count of peers went negative](peers-metric-is-negative.md)
- [A producer within its limits outgrew the stated memory](producer-memory.md)
- [A relay of a producer at its rate limit went over the stated memory](relay-memory-over-stated.md)
- [A remembered limit overrode a new `up_mbit`](remembered-limit-overrides-up-mbit.md)
- [The Rust example chain halted within its stated faults](rust-chain-halts.md)
- [The Rust producer took old blocks for new ones](rust-producer-makes-no-block.md)
- [The Rust client gave up when its node stopped cleanly](rust-publish-gives-up-at-a-stop.md)
- [Importing `serve` opened the profiler on the program's own port](serve-opens-profiler.md)
- [A setting at the file's end was called unknown](setting-below-a-table-is-called-unknown.md)
- [Five small deviations of the API and the commands from their documents](small-api-deviations.md)
- [`small_buffer` missed buffers of 2 to 4 MiB](small-buffer.md)
- [Clients with no token held both TCP ports shut](stalled-body.md)
- [`larkcast status` said nothing of a damaged block](status-silent-on-damaged-block.md)
- [`status --wait` never returned from a paused node](status-wait-hangs.md)
- [On a stalled disk, a read of the members held up the status](status-waits-for-members.md)
- [A list that was too long was called malformed](too-long-a-list.md)
- [A change of members stalled the event loop (partly open)](change-of-members-stalls.md)
- [A node inside a busy Go program took over 2 s for a block (partly open)](busy-application.md)

## CometBFT

- [A backlog crawled](backlog-is-reposted-at-half-rate.md)
- [One mistyped validator key ended every CometBFT node](bad-validator-key-ends-every-node.md)
- [Askers of one slow holder got the first block last](busy-holder-sends-first-block-last.md)
- [After a step or slew of the clocks, CometBFT committed failed transactions twice, for hours](clock-steps-misdate-blocks.md)
- [A CometBFT node hung in Close](close-hangs-beside-the-indexer.md)
- [An empty body in chunks was refused](empty-chunked-body-refused.md)
- [A distant CometBFT node fell ever further behind](far-node-never-catches-up.md)
- [Free space was 256 times too large on virtiofs](free-space-misread.md)
- [A limit on gossip stranded large transactions](gossip-limit-strands-large-transactions.md)
- [One failed unlock stopped a guard for good](guard-hangs-after-failed-unlock.md)
- [A chain stayed halted after a partition](halted-after-a-partition.md)
- [After a restart on an idle chain, a post was dropped as a repeat](idle-chain-drops-a-post.md)
- [A CometBFT node that had just started misdated its blocks](start-misdates-its-blocks.md)
- [One refused run of datagrams decided for all peers, or for none](joined-sends.md)
- [Two nodes that lag withhold what they took in a cut](lagging-peer-counts-as-a-carrier.md)
- [A proposal over 16 MiB spread only by catch-up](large-proposal-spreads-only-by-catch-up.md)
- [A node that was level withholds what it took in a cut, until it has caught up](level-node-withholds-after-a-cut.md)
- [Some changes of the network file were never read](network-file-change-missed.md)
- [A precommit below the first height ended a CometBFT node](precommit-below-initial-height.md)
- [Failed transactions are committed twice after a height of several rounds](prevotes-stamp-too-high.md)
- [A CometBFT node that was pulled out of its commit step stayed there](pulled-out-of-the-commit-step.md)
- [A node that lagged still repeated transactions, and withheld one](reoffers-commit-twice.md)
- [A failed transaction that is sent again through a node in a cut is lost](resend-in-a-cut-is-lost.md)
- [A failed transaction that was sent again got code 0 and was never committed](resent-transaction-is-dropped.md)
- [A transaction that was sent again waited 138 s](resent-transaction-is-not-spread.md)
- [A restart committed transactions again](restart-commits-transactions-again.md)
- [Importing serve puts /debug/vars on the default mux](serve-opens-expvar.md)
- [A validator with a wrong clock was slow to sign again](skewed-validator-is-slow-to-return.md)
- [A validator whose clock was 8 s off was in no commit](skewed-validator-signs-nothing.md)
- [A slow CheckTx stranded a burst](slow-checktx-strands-transactions.md)
- [A transaction that was posted once was committed twice after a validator's restart](slow-first-check-commits-a-post-twice.md)
- [A node that joined by state sync had transactions committed again](state-synced-node-repeats-transactions.md)
- [A sentry's restart had transactions committed twice](sentry-restart-commits-transactions-twice.md)
- [A node with a fast clock had the topic's transactions committed again](fast-clock-repeats-the-topics-transactions.md)
- [A resend in a cut was lost if all peers had been away, or the node's clock was behind](resend-through-peers-that-were-away.md)
- [A node behind sentries could not state-sync](hidden-validator-cannot-state-sync.md)
- [With its trusted nodes down, a CometBFT chain stopped broadcasting proposals](trusted-nodes-down-end-the-broadcast-of-proposals.md)
- [A swap of peers committed a transaction twice](swaps-commit-twice.md)
- [Transactions with nonces stuck for minutes](transactions-out-of-order.md)
- [Two peers with the same backlog swapped or lost nonces](two-peers-swap-nonces.md)
- [A peer's copy that waits for the mempool comes back after its block](waiting-copy-outlasts-its-block.md)

## Tests, the lab and CI

- [The audit failed the upgrade from 87fee5a, and never tried a rolling one](audit-released-false-failure.md)
- [The checker dropped the answer of a peer that then moved](checker-drops-the-answer-of-a-moved-peer.md)
- [TestCrashes had no block in its freeze on an overloaded machine](crash-test-proves-nothing.md)
- [A test dialed before both ends had the session](dial-test-waits-for-one-end.md)
- [Eight of 2,400 fresh schedules are late or upload too much (open)](eight-fresh-schedules.md)
- [The lab's record was wrong on starved machines](lab-polls-starved-nodes.md)
- [`FuzzUnpack` failed within a minute](list-has-two-encodings.md)
- [Schedules that were listed as not traced](open-schedules-traced.md)
- [CometBFT's test of the retention waited twice for one pruning](retention-test-waits-twice.md)
- [The schedules that pass only by timing, traced (partly open)](schedules-that-pass-only-by-timing.md)
- [The test of a sentry's hints rested on one quick lookup](sentry-test-rests-on-one-lookup.md)
- [Schedule 3094f passes or fails by timing (open)](start-beside-a-burst-3094f.md)
- [The comparison's test waited in vain for subscriptions](tests-gossipsub-dialed-both-ways.md)
- [Tests of the lab assumed that processes start quickly](tests-lab-processes-start-slowly.md)
- [Tests that restart a node failed now and then](tests-lose-their-ports.md)
- [A test's muted peer became the fault that it denied](tests-muted-peer-became-a-fault.md)
- [A test's node found its own port taken](tests-ports-held-by-a-child.md)
- [Tests used a node that was still catching up](tests-published-while-catching-up.md)
- [Tests lost a race to the nodes of other tests](tests-raced-their-neighbours.md)
- [Tests passed only if things happened in their usual order](tests-that-assumed-an-order.md)
- [Other tests took a lab's ports](tests-took-the-labs-ports.md)
- [Fifteen of 7,500 fresh schedules are late, refuse casts or upload too much (open)](the-last-fresh-schedules.md)
- [A test of the UDP socket sent to an address that was not yet up](udp-test-sends-before-its-address-is-up.md)
- [21 of 7,500 fresh schedules fail, and are not traced (open)](untraced-fresh-schedules.md)
- [The downlink's rate became NaN, and the node pulled nothing](a-rate-that-is-no-number.md)
- [Prompt answers renewed the wait of slow ones](prompt-answers-renew-a-delay.md)
- [Three tests failed without a fault of the node](three-tests-failed-without-a-fault.md)
- [A block that is signed again and arrives late looks like a fork](late-block-signed-again-looks-like-a-fork.md)
- [A node that was over 8 s behind fetched the votes in its own queue](counted-votes-fetched-again.md)
- [A backlog of votes kept its memory for good](backlog-memory-kept.md)
- [Voters back off after a heal, though their votes fit (open)](backoff-after-a-heal.md)
- [A consumer's node fetched the same expired block again and again](consumer-fetches-a-version-again.md)
