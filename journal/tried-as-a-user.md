# Large votes, the Rust client, bans and quoted seals, tried by a non-author

A model that wrote none of them ran each on real processes, from the manual first, and then read most of their code. Clients recorded what they sent and got. All runs were on loopback, on a busy machine.

## What was found

| fault | how it showed | now |
| --- | --- | --- |
| A stream was told of lost votes that it had had. | At 9 MB of votes a second, a validator behind two sentries got all 4,120 and was told of 901 `lost`. The window had forgotten them early, to make room, and took a sentry's late copies for new votes that it dropped. | Such a copy is left to the peers' counts. The same run tells of none. |
| One peer could bring back a withdrawn seal. | By reading. A test expected it. | [Seals are dated](bugs/joiner-takes-blocks-before-the-seal.md#a-withdrawn-seal-came-back). |
| With 45% cut off, three restarts in ten became ready on the small side. | 300 and 500 simulated nodes. | [None, on a random side](bugs/ready-on-one-side-of-a-partition.md#the-nodes-own-majority-is-a-sample-too). |
| A node with a full disk could not ban. | 507 on a full tmpfs. | [The ban is in force](slow-node.md#bans). |
| The Rust client called a node of `977975b4` "not a Larkcast node". | Its votes have no time. It publishes and follows there. | The error names the upgrade. |

## What held

| feature | runs | result |
| --- | --- | --- |
| Votes of 9 to 32,768 bytes, at the parts' boundaries | 65,000 votes in five runs of 39 minutes in all, 27 of them under the race detector. 9 to 12 nodes with up to three of `977975b4`, groups, judges, an outside signer, sentries and TCP. Kills, pauses, empty disks, 5% loss, and the setting lowered and raised. | No wrong byte, repeat, race or silent loss. No new node lost a vote that was due. The old ones were told of the large ones, and of the one small vote that one of them lost. |
| A flood of the largest votes | 10 MB a second for 45 s, with stalled readers and a judge that hung for 15 s | Peak memory was 185 MB, and 413 MB beside that judge. Its `deferred` count was exact. |
| The Rust client, as a git dependency | Three publishers, two with one key, and three followers that were killed and moved, for 200 s of kills, pauses and empty disks | Each follower had the same 3,983 blocks once, with 213 siblings. A gap was named and skipped. A lost block, and wrong tokens, addresses and sizes, got clear errors. |
| A judge of 1.1 s, and a signer of 0.4 s | 12 blocks | Each had its note, which had gone 83 s later. `latency_s` was within 4 ms of the client's own time. |
| The file of bans | 19 rewritings, as by editors | No misreading. An empty file means no bans. |
| Dated seals | 10 nodes with two of `977975b4` and a sentry, under the race detector | With the trusted nodes dead, joiners took no block of the thief's. After the withdrawal they took the key's blocks. |
| 32 MiB blocks | Two nodes with one outside signer and guard, version 3 turned on and off while running, six kills within 0.3 s of a signature, and an old node upgraded afterwards | In two runs, one under the race detector, all five nodes streamed each of 18 blocks once, with no fork. A retry through the other node finished the same block. |

Large votes were not tried on slow links, nor the changed start on real processes.

## Second reading of changed tests

| test | verdict |
| --- | --- |
| `two-nodes.txtar` | Stricter: the same line, with two more fields. |
| `TestBansAreBounded` | As strict. Bans from the file count towards the same bound. |
| `TestAJoinerThatHearsNoTrustedNodeTakesNoForgedBlock` | Stricter, and the new mark has the remainder. But the test beside it expected a withdrawn seal to come back, with no mark or row. It now has both. |
| 42010fx and 41123x | Stricter: no rule is excused. |
| `TestAPeerThatHasRestartedSinceTakesWhatLeftAfterItsFailure` | The same body without its mark, and it passes. The new mark deletes the record, which stands for a peer that was away. |
