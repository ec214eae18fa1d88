# A key need not choose among its versions

## The problem

After a failover or a lost disk a number can have two blocks. Streams delivered one, so everything on the producer's side tried to make that
the confirmed one: [exclusive receipts](receipts.md), a `rival` error, a poll of all contacts before the next block, three weights for its answers,
an order in which joiners saved versions, rules on which replacement stood, and a permission to replace. Each fix bred another loss
(the pages in [bugs](bugs) with "poll" or "rival" in their names), and three had no fix at all.

With one key on both sides of a partition, only two of these can hold: one block for each number, every confirmed block delivered, and no fixed majority.
Nothing needs the first. Once streams hand over every version, the parent of the next block no longer matters.

## The options

The counts are from a trial at 92772d5, in random schedules of one key on two nodes that ask for each confirmed block on every node's stream.

| option | schedules that lose a block | verdict |
| --- | --- | --- |
| Go on mending the choice | 264 of 1,000 | A longer failed branch wins under any rule that reads only the tip. |
| Streams hand over siblings, and the polls stay | 0 of 1,000 | Keeps the code, the `rival` for a confirmed block's repeat, and keys that wait up to 10 s for a poll. |
| The same, and the choosing goes | 0 of 4,000, but for blocks that a node's own judge rejects | Chosen. |
| A header that names several parents | not built | It breaks every reader and store. |

## What went beyond the trial

| state | why it had no purpose left |
| --- | --- |
| A receipt's `base` above every fork, and the wait for saves that the log had not heard of | They kept a successor from confirming a contested block. Now one receipt covers a whole branch. |
| The numbers that a run had confirmed | A number no longer says which block. Kept, it would have confirmed the repeat of a sibling that nobody had saved. |
| The list of replaced numbers | It relaxed `linked` for every branch if one bypassed a replacement. A walk down the block's own ancestors is exact, and runs only while a replaced fork is retained. |
| The probe for an objected block's receipts, and the Objection's `holds` | They guarded the permission to replace. |

## What had to be added

- **Branch ends take turns.** The producer asked only about its lowest and highest pending blocks. The lowest can now be one that never gets
  receipts, such as a deferred original, and its replacement lay behind it unasked.
- **A limit on replacements.** With no permission, an honest key could sign more versions than nodes take, and a node that was away could fill its
  places without the confirmed one. So a node refuses a replacement beyond that bound. I first spared versions that peers reject. That went when the bound rose from 4 to 16.
- **Stranded blocks.** A replica cannot answer a Confirm from below its base, since a ref does not tell it the number. A new field would have, but not at nodes of 92772d5.
  Heads already carry bases, so the producer reads those. The few rows of its table are only a sample, so the block stays pending after its caller is told `expired`.
- **Objections that find the producer.** It asks six contacts for receipts, and plain relays confirm before a validator has judged. So a node also objects when it first
  rejects a header, when it sees the head of a peer that signs for that key, and to its sentries. I did not gossip objections: they are unsigned, so any node could
  mark any block. A producer whose contacts neither judge nor guard a validator hears nothing, and can go on all the same.
  Nobody withdraws an objection, so it lapses after a minute.

## What failed, and wrong guesses

- The trial let a late retry bring back a lost block that had been replaced, as a sibling. That loses nothing, but the release refuses it, and nothing here needs a change. It is refused again.
- The polls did one useful thing that I had not expected: they fetched the hash of an expired predecessor for a node with an empty disk. Without them it named a zero hash,
  and streams reported a needless conflict. Peers now [add that hash to their answers](bugs/hashless-base-false-conflict.md).
- "The first version saved" made a node at a checkpoint build on its own stale block below that checkpoint. The rule now holds only from the base on.
- A validator's objection to its sentry went nowhere at first: the sentry had forgotten who asked as soon as it had answered. It now keeps that for the 10 s of any other ask.

- With no `rival`, the lab's standby stopped pausing, and schedule 77200420 showed a node unready for 1.2 s for nothing. A sibling's only holder had withheld it for 8 s.
  When the peers got it, the node took them to have held it for its whole age. A claim now remembers when its peer last had no more than the node, which bounds that.
- I expected to delete the second list of an Objection. It is how a producer hears that a replacement is rejected beside its original, so it stays.

## With nodes of 92772d5

An old node's poll is a List with a flag, and it already takes a plain listing for an answer. So new nodes ignore the flag, and need no code for it.

Eight real processes ran in network namespaces, with one key on an old and a new node, and two other producers and a voter as load. Each of the two in turn was cut off
with a pending block while the other had that number confirmed. After the heal the other was restarted, and both published again. One run each:

| the six other nodes | publishes confirmed | the slowest, s |
| --- | --- | --- |
| three old, three new | 8 of 8 | 0.9 |
| all old | 8 of 8 | 2.8 |
| all new | 8 of 8 | 2.7 |
| three and three, with each signing node behind a sentry of the other release | 8 of 8 | under 0.1 |

Every node served each confirmed block by its hash, and every new node's stream handed it over once.

One acceptance script demanded that replacing a confirmed block be refused after a restart. It now demands that the original stays confirmed and is
every stream's block, with the replacement as its sibling.

## The cost

A publish whose block was replaced used to end with `rival`. If no peer ever takes that block, it now stays pending until its caller gives up or the block expires.
A reader that ignores siblings misses a confirmed block more often than with polls, so readers are upgraded first.
