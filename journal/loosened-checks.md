# Stated limits and loosened checks, judged again

Earlier rounds stated some limits, and loosened some checks after a failing run. A reviewer (a model) held each against the requirements.
"Conceded" means that the requirements allow it or do not cover it. Those verdicts come from reading. The bugs were shown by Go tests, most in virtual time.

## Limits

| limit | verdict |
| --- | --- |
| A removed producer's confirmed block stays excluded. | [Fixed](bugs/removed-producers-block-excluded.md). |
| A restart renews a removed key's allowance. | [Fixed](bugs/restart-renews-removed-key.md), with [a worse bug](bugs/poll-extends-removed-key.md) beside it. What its rate left it once stays, as the price of catching up. |
| Private addresses count as distinct subnets. | A bug, and [still open](bugs/lan-neighbours-make-quorum.md): its fix was undone. |
| A bare retry makes a second block. | [Open](bugs/retry-after-anothers-success.md) for a lost disk: a fix was landed and undone, since it refused blocks that the manual promises. Conceded after `wait=0`, whose caller was sent its number. A needless `ambiguous` is the promised answer to doubt. |
| Short streams never hear of a replacement. | [Fixed](bugs/short-streams-miss-replacement.md). A position without a lineage and a delay behind 48 forks are conceded. |
| Wiped nodes are called late after an outage. | [Fixed](bugs/wiped-node-called-late.md). |
| Damaged memories of peers need `force-ready`. | [Open](bugs/damaged-memories-need-force-ready.md). A kill during the first dial-back check no longer needs it in the test below. |
| A false `lost_block`. | Gone: see [false-lost-block](bugs/false-lost-block.md). |
| Three ready nodes, or a bootstrap node, clear a stale start. | Conceded: those are the promised quorums. The reused number is [open](bugs/lost-disk-reuses-number.md). |
| A start misses a late ref, or the blocks of a side that has just healed. | Conceded: the three conditions of readiness hold, and the third excuse applies. |
| A node with over 64 contacts judges "behind" by a sample. | Conceded: the promise counts the peers that answer. Late notice of a bare majority is [fixed](bugs/bare-majority-noticed-late.md). |
| A needless possible conflict. | Conceded: every version must be named, and the event says that it is only possible. |
| A checkpoint without a hash is believed. | Conceded: a node starts at the checkpoint that it is given, and says where. |
| A node stays ready with no peer. Nodes that never met stay apart. | Conceded by the first excuse. |
| A slow holder keeps a start open. | Conceded: a start must wait unless holders serve below the stated rate. |
| A side with just over half of the nodes stays unready. | Conceded: it lacks most of the nodes that it remembers. |
| A starved node is unready for one producer of several. | Conceded by the second excuse. |
| A guard blocks a number whose signature was dropped, and trusts `replace`. | Conceded: the error names the call that goes on, and replacements are excepted. The 500 cannot occur, since the daemon takes no guard. |
| Liars can falsify the latency figure. The index takes 320 bytes a block. | Conceded: no requirement covers the figure, and the index is bounded by retention. |
| The audit of relays blames some honest ones. A wrongly advertised node is slow to find out. A hand-made key is checked less well. | Not traced. No requirement covers them, and no late block is known to follow. |

## Checks

| change | verdict |
| --- | --- |
| Kills were tried for 3 s of a start, not all of it (`d0f30a5`). | Restored, to 7 s. It passes. |
| One test passed on 29 of 30 seeds. | Hid a bug, now [fixed](bugs/unlisted-majority-noticed-late.md). |
| A ref binds a number only if its sender could be asked (`189b0d4`, `343b3ca`, `62acf20`). | Hid [a bug](bugs/number-named-unproven.md), now fixed. What is left is a bare ref, and the promise names a signed header. |
| The third excuse was reworded (`aaf9db2`). | The requirements now have that wording. |
| Removed keys' gains and excluded blocks became limits (`5d726b6`). | Hid three bugs: see above. |
| With every disk gone, a gap comes only after a publish. | Conceded: no header shows that those blocks existed. The idle producer's case has its test. |
| Lost votes on a fallen uplink, and hostile gatherers, became limits. | Short of promise 5. They belong to the work on votes, and were not judged further here. |
| "Not here yet" under `capacity`, and a full disk's unlisted block (`6735667`, `d19355a`). | Sound: the second and fifth excuses. |
| Possible conflicts, and conflicts over a version never saved (`0735f36`, `69e3f00`, `178a093`, `d92954a`). | Sound: a conflict must precede a block that names another predecessor. |
| 15 s to get ready, and 10 s for a woken voter (`fba7290`, `1e73e16`). | Sound: the wait of 5 s is required. |
| Timing and naming rules (`341c24e`, `4d133ec`, `04a98f3`, `bcc3be6`, `5c5690f`). | Sound by their reasons in [the checker's page](../docs/contributing/checker.md). Their seeds were not replayed. |
| The lab's application, and scenes that wait for nodes to meet (`0d41fdb`, `14ef1ed`). | The harness was wrong: numbers are taken in order, and too few peers give `pending`. |
| Second tries with recovery on, and casts that wait (`b913a62`, `788516c`). | Sound: recovery and backpressure are promised. |
| The untested ping after 24 s, and the kinder router (`25b1e5a`, `df1f6c8`). | No promise names either. Both stay as they are. |
| "Most peers" favours the node. | Stays loose in the checker. Directed tests hold a bare majority to 10 s. |
| Three tests marked open in [the review](checker-review.md). | One again demands that its false shreds arrive, and one bounds duplicates at one in 200. The bound on awaited blocks is tested with a full disk, and still not with a busy holder. |
| Failing figures left the README and the performance page (`d7ba025`, `b4813cd`, `eeaa8b0`, `87fee5a`). | Not checks, but they hid misses: no real run of 10,000 nodes has met 1.5 s. Not run again here. |

## Tests of `chain` on other seeds

These tests draw from one fixed seed. On 12 others, a few failed. One showed the bug of the poll above, and one was the bare majority.
`TestANodeWithTheLongestLagIsUnreadyForOneProducerOfSeveral` failed on 26 of 60, because messages cut its node's lag short. It now cuts that node off, and passes on 30 of 30.
Two more fail on 2 of 12, with answers that the promises allow: a node that is ready once only one producer lags, and a `not_ready` just after a replacement. They are unchanged.
