# Forks that have expired

## The problem

An expired block of the main line leaves a hole in the numbers, and a stream ends in a `gap`. An expired sibling leaves nothing.
The [first fix](confirmed-siblings.md#a-sibling-that-expires-while-its-reader-is-away) had each store remember the last eight branch ends that it had pruned.
Three tests showed a confirmed block that was still passed:

- The reader resumed on a node that had never saved the sibling.
- Nine had expired.
- The node held another version of the number below its base. It asked only for numbers that it lacked, and refused the header even when a read named its hash.

The invariant now: a stream hands a confirmed block over if its node or a contact keeps it and the position proves that it is owed. Otherwise it names the block, a descendant, or a range.

## The options

Only the chosen ones were built.

| how a node hears of it | verdict |
| --- | --- |
| A stream asks the peers when it opens | A question for each producer at each reconnect, and no answer once the old nodes have all been replaced. |
| Heads carry a lowest number and a time | The least code. But heads are unsigned, so one liar could give a key that never forked a warning that every node keeps for good. Two witnesses would lose what only one node remembers. And a position has no time. |
| **Records with signed proof, which count in the digest** | Chosen. Equal nodes exchange nothing more, and a lost message is repaired by the next poll. |

| how it stays bounded | verdict |
| --- | --- |
| A longer list | Moves the bug. |
| Only a range | It has no hashes, so no position can prove that it has had the blocks, and nothing can be fetched. |
| **The latest 16, and one range for all older ones** | Chosen. Taking in a record is a join, so the order of exchanges does not matter. |

I first meant to keep the 16 highest numbers, as a position does. Then a new replacement of a low number falls straight into the range, and an open stream cannot tell whether its node had saved it.
In the order of `top` a node that missed part of the range has also missed one of the 16.

The event is a `conflict`, with `last` for a range. A `gap` ends the stream, a position cannot say that it has passed one behind it, and a liar could stop readers with it. Old readers store the conflict and go on.

## Who was told at first

These three rules have [since become one](#the-position-records-what-it-has-settled). A position did not record that its reader was told, so something else had to end the warnings. That was its number.

| the stream was opened at or below | and the position | why |
| --- | --- | --- |
| `top`, the highest number that any node saved before the sibling | does not name the sibling | A stream hands a sibling over before any later number. |
| `until`, the highest number at its expiry | proves that it lacks it | It may have passed `top` on a node that never got the sibling. |
| what this node had saved when it heard of the record | does not name it | It may have passed `top` here, just before. |

The last is not shared. If it were, each node that joins would raise it for all, and warn readers that were never away.
An open stream looks only at records of blocks that its node neither saved nor rejected.

## Fetching

A lease may now name a hash. If its number is not held it is a hole, as before. If it is held in other versions, the search that reads by hash use takes over, and its answers are admitted below the base.
One list serves missed ends and the parents of a reader's branches, so a stream has one asker fewer. I did not widen `MissingNamed`: it would fetch parents that no reader needs, which [has filled disks](record-of-failovers.md).

## What the schedules show

`TestDeliveryThroughRandomFaults` now copies its readers twice amid the faults. The copies return when all has expired, the first on a node that has just lost its disk.

Each must get every confirmed block, or be told of it or of a descendant. The first build passed the directed tests, and failed 7 of the first 30 schedules. Those and 170 more showed:

| what was passed | the change |
| --- | --- |
| A confirmed block that the node's judge had rejected. I had hidden such records from all streams. | Only open streams skip them. |
| A branch whose last body equals the main line's, such as an empty block. The next block names it by hash, so it had no end. | The blocks before such twins are ends. |
| The whole main line, by a reader on a branch that was lost everywhere. No node had seen a fork. | An expired latest header counts as an end for a position that names another block there. |
| A sibling, by a reader whose lost branch was longer than any that the nodes knew. | `until` does not limit a position that no header bears out. |

Of 600 fresh schedules none then passed a block silently, but in one a consumer never released a block. Its stream read once a minute, and the store forgot sooner than that
that a version was gone. So three nodes fetched the other version from each other for good. Such a finding now stands for the streams that were open. The same 600 then passed.

I thought of dropping `until` altogether. Then every reader that has once accepted a gap would start up to 16 searches at each reconnect, for good.


On five real processes, one of `92772d5`, 20 confirmed replacements expired while a reader was away. On a node with a new disk it got 16 conflicts and one for the range of the other four.
That release's `consume.py` stored all 17 and went on. The stores' clocks were moved while they were stopped, in one run.

## What remained then

- **Nobody remembers.** If every node that knew of a sibling loses its disk or runs an earlier release, the runs with and without it leave the same bytes everywhere.
  The same holds for a node that has yet to hear from a peer that remembers. To wait for one would stop every stream in a partition. So the stream goes on, and tells once the record comes, also if it was opened again on that node.
- **A position that has forgotten branches.** After over eight side branches it cannot name the older ones. A reader that took them all and one that missed an old one then give a node the same evidence.
  At or below `top` both are told, which loses nothing. Above it neither is, or a reader that was never away would be told for good. So that reader is passed silently if it went beyond `top` on a node that never saved the sibling, and then moved.
- **A reader beyond `until`** has a position that readers who were told also have. It may have got there on a node that had no record yet, and then only that node tells it.
  Or it took a block that was lost, and published again after the expiry.
- **A reader far ahead on a lost branch** is told when the key comes within its anchors. Until then its stream waits, as on a node that is behind.
- **A liar** can raise `top` up to the key's latest number, or call the main line's version of a contested number an end. Readers then get a true conflict again.
- **Old nodes** leave the records out of their digests, so they and new ones exchange the head of such a producer at each poll.

## An attempt to break those arguments

A tester (a model) who wrote none of this tried each.

- **A reader beyond `until`: broken.** A reader that went on where no record had come, and then moved, was passed silently, though its position proved that it lacked the block. That readers who were told have the same position
  leaves a choice, and telling both loses nothing. Both are now told, on each resume, and nothing is sought for them (`TestAReaderThatWentOnBeforeItsNodeHeardOfAnExpiredSiblingIsTold`). The price is up to 16 true conflicts
  for each producer, again and again. A reader that missed nothing pays it too if an end is an ancestor of its position, as before twins. A position that recorded the last `top` it was told of would end the repeats,
  and cover ranges, forgotten branches and the end of an idle key, which are still passed there. That was not built, so those cases are limits of the format and not of what nodes can know.
- **A reader far ahead on a lost branch: not shown.** It looks like one on a node that is behind, but held blocks in that doubt come after a wait, and a possible conflict could too. If the key stays idle it is never told.
- **Nobody remembers** and **a liar** stand. We found nothing that tells the runs apart.

## The position records what it has settled

One rule now replaces the three: **a stream tells of each record that its position has not settled.** A record is settled once it was told, or the reader is known to have had the block.
The node's `passed` is gone. `until` only bounds the searches, and `top` orders the records.

| how a position says it | verdict |
| --- | --- |
| The last `top` that it was told of | Unsound. A node can have a later record and lack an earlier one, and the reader would settle both. Not built. |
| One digest of all records | Each new record changes it, and so does a node that lacks one. All 17 would be told again. Not built. |
| **4 bytes for each record, up to 17** | Chosen. At most 69 bytes, and none for a key that never forked. They follow the anchors, so released cursors read as before and a cut only causes repeats. |

The new tests failed first on a range, a forgotten branch and an idle key's end, which were passed, and on a reader that had been told and got up to 16 conflicts again.
My first case for the idle key passed without the change, since the next block named the missed one. It takes two replacements.

I also doubted "an open stream has had every block that its node saved". It was false for a stream that nobody read for the retention. Such a stream is now told.
That made streams tell of blocks that their node had rejected, which had shared a flag with saved ones. They now have their own, and stay unsettled.

A reader far ahead of an expired latest header waits half the grace, as held blocks do, and then gets a `possible` conflict. The absentees of the schedules no longer have the key publish for them.
The first build took an archived block below a checkpoint for the key's last, and told a reader of an unforked key. The header must now lie just below the base.

The prices:

- A reader that took over eight siblings, and was away when they expired, is told once of those that it has forgotten. So is one whose end became a distant ancestor.
- A conflict has no position, so it repeats until the next block's is stored. With no lineage, or in a cursor that was cut to fit a URL, it repeats on every resume.
- A reader that took over eight blocks which were then lost everywhere, of a key that stays idle, gets the `possible` conflict though nothing forked. The node sees the same in both runs.

**Open then, and [since fixed](#a-lost-branch-that-comes-back).** If the lost branch comes back after the other has expired, its header replaces the latest one, which was the only trace of the other
(`TestAReaderIsToldOfABranchThatExpiredBeforeItsOwnCameBack`). No two surviving headers contest a number, so there is no record that peers would take.
To keep every replaced latest header would warn the readers of unforked keys on each node that was down for an hour. It is not shown to be beyond a fix: the returning disk has the headers that would prove the fork.

300 fresh schedules from 4000001 pass. One of them, 4000038, had a stuck consumer in an earlier run, before this change was merged with the fix for false ends.

## A lost branch that comes back

An expired latest header that is replaced by one that does not follow it is now kept as a *loose end*. So is the last block that a node prunes before a hole.

| what to do with such a header | verdict |
| --- | --- |
| Make a record of it at once | The next header is often far above it, and shows nothing. A node that was down for an hour would warn the readers of an unforked key. Not built. |
| Compare it with the header that replaces it, and then drop it | The highest header can come first, and the one that contests it later or never. Not built. |
| **Keep it until a header follows or contests it** | Chosen. A contest makes an ordinary record. Until then only a position that names another block there is told, so an unforked key causes no event. |

That passed the marked test. I then tried lost branches of 1, 2, 3 and 20 blocks, with the reader on the returning node and on another. One of the eight was still silent:
with one lost block neither header outranks the other, so the returning node never saw the other branch. Peers now send it their expired header when the tips differ, and it makes the record.

Branches whose bodies are equal at the loose end differ only in `Parent`. A record's proof now uses that too (`TestALooseEndWithTheBodyOfItsRivalBecomesARecord`).

What remains, by argument and not by test:

- **Only a far header comes back, and the position has no anchor at the loose end.** Take a key that confirms block 5, is cut off, and signs 6 to 30, which a reader takes and which then expire everywhere.
  In a second run the block 5 that the others hold is of another branch. In both, those nodes have a header 5 and a header 30, and the reader names only numbers near 30.
  The runs differ only in hashes whose preimages are gone. To tell that reader is to warn one of a key that never forked.
- **A fifth unresolved loose end** of a producer displaced the oldest on that node, which [is fixed](#more-loose-ends-than-fit).

## The cost beside old nodes

Real processes on loopback, idle: four nodes of `92772d5`, four new ones, and one or four more that sign. Each producer had one record, which was put into the signing node's store in place of an hour's wait.
The figures are each node's upload in bytes a second, as the median of twenty 2 s samples, from one run. The median leaves out bursts that the runs without records had too.

| producers with a record | before | new nodes | old nodes | new nodes, once the old are gone |
| --- | --- | --- | --- | --- |
| 64 | 610 to 730 | 3,200 to 3,900 | 2,900 to 4,200 | 910 to 1,030 |
| 256 | 600 to 790 | 6,800 to 9,000 | 14,800 to 16,100 | 1,030 to 1,150 |

That is up to 60 bytes a second for each such producer. Publishes were still confirmed, and an old and a new node were each ready 0.2 s after a restart.

## A number is no evidence

Two of 5,000 mixed schedules, 9001921 and 9003272, passed a confirmed replacement silently. My first guess was a missing record, since 9001921 had none for the replacement. But its child had one, which is enough.
In both runs the reader's position had *settled* the record before the reader left, though it had neither got the block nor been told.

An open stream settled a new record if its number was above `top`, since it hands a sibling over before any later number. That holds only if it passed `top` after its node saved the sibling.

- In 9003272 the reader stood at 19, on a lost branch, and `top` was 9.
- In 9001921 a stream at 35 met the record with a `top` of 28. The nodes later agreed on 35.

| the change | verdict |
| --- | --- |
| Trust the number only if the stream was opened at or below `top` | It would not cover a `top` that is yet to rise. Not built. |
| **Drop the number as evidence** | Chosen. A position that proves that it lacks the block settles the record only if the stream remembers handing it over. |

Both seeds then pass. `TestAnOpenStreamBeyondItsNodesTopIsToldOfASiblingThatExpired` fails without the change.
The price, by argument: an open stream whose end became a distant ancestor, and which no longer remembers it, is told once, as a resumed one already was.

A third schedule, 9003515, had a needless repeat of a sibling, marked `possible`. The reader had got it 12 minutes before, and got it again just after a move to another node.
That seed passes with this change, but its run differs from before the repeat. It replays at `095388f5`, and was [traced later](#a-position-full-of-repeats).

## A record that is spent too early

Schedules 9502458 and 9502749 failed as "passed silently". Both readers stood far ahead on a lost branch, so I first looked at the wait for an expired latest header. It was sound. Printing each reader's position and events showed two causes.

**In 9502458 a block had a record of its expiry at the age of 0.3 s.** A sentry that refuses a block sends its header to its producer in a bare Record. An expired header came in the same message, and the receiver took both for expired.
The reader got its one conflict 6 s before the block was confirmed, settled the record, and heard nothing when the block really went.

| the change | verdict |
| --- | --- |
| Ignore such a Record from one's sentry | A node behind sentries would never hear of a branch that had really expired. Not built. |
| Delete a record when its block comes | Records are joined, so peers would bring it back, and positions have settled it already. Not built. |
| **The Record says whether its block has expired** | Chosen. One spare bit, which `92772d5` leaves clear. That seed passes with this alone. |

To find the class, I had the schedules look for records of young blocks after each step. With that fix 7 of about 450 still had one:
four from a full node that evicted an unlisted key, and three from a header below a checkpoint. I kept those, since that node's header may be the only trace of the branch.
But they show that a record can reach a node that holds the block, as it also does where a consumer keeps it. A stream there told of all records first, and the position of the first sibling settled them.
A reader that then moved was not told that the second had gone. **A stream now judges records only when it owes no held sibling.** No schedule had shown this, but a directed test does. `expiredearly_test.go` has one for each change.

What remains: if its node lacks the block, a reader may get its one conflict while other nodes still hold it. The conflict names the hash, and the stream seeks the block.

**In 9502749 the check was wrong.** The reader was told of block 25, which descends from the 19 that it missed. Block 21 was lost everywhere, and the check traced ancestry only through headers that some node held.
It now also follows `Parent` through those that the publisher was given. It still fails 9502458 without the fix.

My first version gave the check every signed header. With a copy of each reader after every step, in place of two in a run, 27 of 456 schedules then failed. Each had a twin among the missed block's descendants,
and the check counts no descendant beyond twins. That rule is for twins that a node holds: of a lost one no node knows. With ancestors alone, one of 1,500 still failed in that way (10200546). Now only held twins count, as before.

## A reader that went on from the end

Those 1,500 schedules from 10200001, with a copy of each reader after every step, showed one real silent pass: 10201316.
Two branches from 10 to 13 went on with the same body at 14. The reader took one, up to 14. The other was confirmed. It seems that only the reader's node held both headers of 14, and it lost its disk.
So only the reader's own 13 had a record, which its position settled.

| the change | verdict |
| --- | --- |
| Record every version of a contested number | A fork of 16 blocks would fill the list, and warn each reader of the main line. Not built. |
| Tell any position that names the end and not its rival | That is every reader that took a sibling, once its anchors have moved on. Not built. |
| **Tell it if its own branch runs through the end** | Chosen. The record has the rival's header already, so no format changes. |

The rival was the first header that contested the number, which may be a third version that the reader has had. It is now one that a next block follows, if the node holds one.
`TestAReaderThatWentOnFromAnExpiredEndIsToldOfItsRival` fails without either half.

With the first half, 1,000 more such schedules from 10300001 passed no block silently. With both, 300 ordinary ones from 10000001 pass, as do 100 of readers and 100 of retention.
To repeat the wider search, call `leaveAbsentees` after each step of `suffer`. It draws no random numbers.

## Expired branches that come again

Two of those 2,500 schedules, 10201136 and 10300855, fail as "consumer stuck". Expired forked blocks were fetched again, parent by parent, for some minutes, and repeated with `possible` set.
In both the consumer's node released them one minute after the check's limit. Both still fail with the changes to streams above turned off: the second throughout, and the first from its last block on, since its schedule otherwise differs.

A third, 11000187, was traced by printing what each stream sought, with its branches and its node's blocks:

1. The readers had taken both branches, and had resumed since the first. Held headers proved that to the new streams, but a stream remembered only what it had handed over itself.
2. The blocks expired. Both versions of 19 and of 23 got records, since twins followed them. A position at 33 has no anchor there, so `Missed` called the reader's own ancestors surely missed, and the streams sought them.
3. Some peer still had them. Each repeat began a side branch, whose parent was sought in turn.
4. The fetches brought the other versions too, which the stream remembered and its consumer's mark could not prove. The consumer kept them for a second retention, until the stream went back to its mark and repeated them.

My first guess was that the search for parents began it, as pruning bared a branch's first block. That only carries it on.

| the change | verdict |
| --- | --- |
| Seek an end only where an anchor names another version | A reader that is over eight blocks past a sibling which it really missed would mostly get a conflict, and not the block. Not built. |
| **A stream remembers the contested blocks that held headers put on its branches** | Chosen. It uses the memory and the bound that it had, and then settles their records like those of blocks that it sent. |

All three seeds pass with this alone, the first two at the commits where they failed, and hand over nothing after the expiry. The check is unchanged.
`TestAResumedStreamSeeksAnExpiredForkOnlyIfItsReaderMissedIt` fails without it. 100 schedules from 11100001 pass.

It removes only some of the late repeats. In 400 schedules from 11100101, I counted the blocks that came over five minutes after the last publish: 398 in 71 schedules before, and 337 in 57 after.
No consumer was stuck in either, so those runs are too few to show a change in that rate. I did not trace the 57, and they may include blocks that were held back.

One way remained, and is [since closed](#the-position-records-what-it-had): the directed test still sought the block if the stream is opened after the expiry. That stream never sees the headers, and its position cannot say which version it took. Steps 3 and 4 are unchanged.

## A parent below a checkpoint

One of those 400, 11100260, fails as "never delivered", with the change above and without. A reader stood at 3 on a lost branch, and got 2 and 3 of the new one as siblings.
Before it got block 1, its node started on an empty disk at a checkpoint of 3. The reader got neither that block nor a conflict for its number, though other nodes held it.
`Orphans` learns a parent's hash from the held child, and the node no longer had block 2. `TestAReaderGetsTheParentsOfASiblingThatLiesBelowItsNewNodesCheckpoint` confirmed it: the node fetched nothing.

| option | result |
| --- | --- |
| Put the parent's hash in the position | It changes the format, and does nothing for stored positions. Not built. |
| Fetch every branch's lowest block that is not held | A node would fetch again what it has pruned, for as long as a position keeps the branch. Not built. |
| **Fetch it by number, if the node began above it and has not pruned since** | Chosen. The lease reads nothing ahead, and a stream stops asking once it has seen the block with its parent. |

That alone fixed the seed, and the test with the reader next to the fork. With the reader 20 blocks further on, the node fetched the child and the parent, and handed over nothing in 200 s.
The lost branch had no anchors left, so the parent was unproven, and was hidden as an archive's block. An unexpired parent now counts as sought where one branch begins beside another. Both cases pass.

The cost, by the code: without anchors, the walk down can pass the fork, and repeat shared blocks as `possible` until it meets an anchor or an expired block.
A reader that went on after a gap also has such a node search for the gap's first block. A node whose pruning has moved its base does not seek the child. It relies on the records of expired forks, as before.

## A position full of repeats

In 9003515 a node that had started at a checkpoint repeated five contested blocks, as it may. It lacked the headers that link them to the reader's branches, so each became a side branch of the position, and stayed one.
With five real ends that made ten. The position forgot the lowest, a sibling of number 8, which then came again. The check counted nine ends, since one repeat was the parent of an earlier one.

Nothing is lost, and the repeat is marked. Two fixes were tried on that seed, at `095388f5`:

| at an overflow | result |
| --- | --- |
| [Drop a branch that held headers show another to cover](alternatives/drop-covered-branches.patch) | The seed still fails. Presumably the position overflows on the very node that lacks those headers. |
| [Forget first a branch that begins beside another](alternatives/forget-floating-branches.patch) | The seed passes. But such a branch may be a real one, and forgetting a higher one makes the position vague further up, where a missed expired sibling is then only named and not sought. That trades a marked repeat for a block, so it is left out. |

## More loose ends than fit

A displaced loose end lost no body, since that had expired. But it lost the warning: with four later ones, a reader of another branch got no conflict (`TestNoNumberOfLaterLooseEndsHidesOne`).
Each absence beyond the retention leaves one that is never resolved.

A crash made more. The journal has only some of the latest headers, and its replay took each jump between two for a hole. A key that paused five times left four false loose ends
on a node that had seen every block (`TestARestartMakesNoLooseEndsOfAKeyThatPauses`). My first test closed the store, which writes a snapshot, and so passed. A change's list now replaces the earlier one.

| beyond the bound | verdict |
| --- | --- |
| Keep all | A producer that leaves holes could grow every node's heads file for good. Not built. |
| Make a record of the oldest | It has no proof that peers would take. Not built. |
| A range, told to every reader that has passed it | It would warn all old readers of an unforked key after each absence. Not built. |
| **A range, told to a position that names a block in it** | Chosen. Only such a position could have been told of the single end. |

The bound is now 16, as for records, so that the range is rare. That is up to 14 more headers for a producer in the heads file.
The prices: after 17 long absences of a node, a reader of an unforked key can get a `possible` conflict there. And a merged end no longer becomes a record if a header that contests it comes that late.

## The position records what it had

The schedules never reopen a stream while the last blocks expire. With every reader reopening each third minute there, the way that remained was common, and worse than thought.
In 25001047 four nodes held one expired block for six retentions, until the run was cut off. They fetched it from each other, it seems for readers that had its body under another header: then no event comes and no position changes.

A position now names up to 16 taken blocks, and no stream seeks those. It has only checksums, so the list hides no held block and no conflict. It follows the settled records, behind a zero, and older texts read as before.

| which blocks it names | late repeats in 120 schedules from 25000001 | runs in which blocks outlast two retentions |
| --- | --- | --- |
| none | 240 | 3 |
| the last 16 of forked numbers | 135 | 1 |
| **those that have a record, or will get one** | 16 | 0 |

The second row fails since one long fork flushes the list, and it also lengthens every position after any fork. The third adds nothing for a plain sibling until that expires.
A block will get a record that no branch names if branches meet after it, or if it is an end with several headers. The latter was added after that table, from a directed test.

In 400 fresh schedules from 25001001, late repeats fell from 554 in 36 runs to 153 in 13. Blocks outlasted the check's limit in seven runs before and in one after, by three minutes.
In that one only a reader that stores no sibling's position still got blocks. A late repeat is one that comes over six minutes after the faults.

"Consumer stuck" was the wrong name. The check asks whether the consumer's node holds blocks, and a node keeps whatever it has fetched for a stream. In those 400 runs with the change, a consumer kept an expired block at just one of the samples, which are a minute apart.

What remains: a node that saw only part of a branch records an end that no reader could foresee. A reader then gets it once more, with its parents, and the position that it stores ends that.
One that stores no sibling's position has its node seek again on each resume, until the key's next block.

## Inner blocks of a side branch

A node that saw only part of a side branch records an inner block as its end, and a reader that had taken the whole branch got that block again. The position now names inner blocks too, in the places that the list of what it had leaves spare.
They are the first to be pushed out, so they never cost the list a block that it named before. That was the fault of "the last 16 of forked numbers" above.

| blocks in the branch | inner blocks sought again, before | after | characters of the lineage, which were 137 |
| --- | --- | --- | --- |
| 4 | 3 | 0 | 159 |
| 12 | 11 | 0 | 201 |
| 20 | 19 | 4 | 223 |
| 40 | 39 | 24 | 223 |

Those are from a directed test of stores, with a record for each inner block in turn. It moves the bound and does not remove it: a long branch, or a later fork once the list is full, still repeats.

## Records that no header proves

A sibling that comes after its number was pruned contests no header, so peers pass on no record of it, and a node that was away never hears of it (`TestAnUncontestedSiblingThatExpiredOnOtherNodesIsTold`).
I [let such records count in the digest, and be taken once most contacts had sent them](alternatives/unproven-records-by-majority.patch). Ten simulated nodes, of which six are on the side that has pruned the number:

| nodes of that side that were away | the reader is told, before and after | bytes that an idle node sends in a second, before and after |
| --- | --- | --- |
| 1 | no, yes | 77, 81 |
| 2 | no, no | 77, 545 |
| 3 | no, no | 77, 487 |

It passes the marked test, which has exactly a majority. With one more node away it tells nothing, and the digests then differ for good. They would also differ with every node of the seventh release. So it is left out.
A question to trusted nodes at a start would need no digest. That [has since been built](bugs/reused-number-expires-untold.md).

## Trusted nodes attest

A vote of contacts fails both ways: a confirmed sibling that only a minority saved gave no gap, and strangers that are most contacts could force one.
A node that reaches a listed node now asks only those, and needs two. Two are among a block's confirmations, and one hostile one is not enough.
The cost: with just one of several in reach, the reader gets only the conflict until another returns. Without a list nothing has changed.
