# Uploads over a key's rate, and the API tried as a user

A model that had not written the API traced [a fault that a second reading had left](second-reading-of-tcp-and-overload.md#seen-and-left), and then used the API on real processes.
All figures are real: nodes on loopback with their stores in memory, sharing four cores with their clients on a busy machine. "Before" is `74a1ab71`.

## The fault

Nine Python uploaders published for one key through one of two nodes, for 20 s, at the default 32 MiB a second. Each came back when `retry_after_s` said.
By their error texts, 435 of the first run's 442 failures were the rate limit. There were four causes.

| cause | fix |
| --- | --- |
| A draft over the rate was refused at once. Smaller blocks fit sooner, and took the room before every retry. Among equal sizes the faster upload won, and chunked ones are slower. | Drafts [wait in turn](../docs/protocol/chain.md#overload), from the second one that does not fit. |
| The time to retry assumed a burst of 4 s, though it is at least 16 MiB. At 100 KiB a second, a block that fitted after 10 s was told 170. | It comes from the burst that the check uses. |
| A chunked body doubles its memory as it grows, and was refused in the middle if there was no room just then. | It waits in the order of the requests. Waiters keep at most 32 MiB, so they cannot wait for each other. |
| A refused body was read out only if none of it had been read, and it was within the size limit. So Python also got a broken pipe for one byte over 32 MiB. | Every refused body is read out, for up to 20 s. |

Tries that got 200, in three runs of each build in turn:

| uploaders | before | after |
| --- | --- | --- |
| three of 32 MiB | 9 of 183 | 42 of 64 |
| three of 8 MiB | 244 of 906 | 79 of 105 |
| one of 32 MiB, chunked | 0 of 57 | 12 of 17 |
| one of 8 MiB, chunked | 1 of 226 | 16 of 30 |
| one of 8 MiB, streamed | 1 of 204 | 19 of 30 |
| broken pipes | 8 | 0 |
| the slowest vote of each run, in ms | 121, 118, 67 | 215, 85, 112 |
| the producer's peak memory, in MB | 448, 419, 420 | 518, 456, 434 |

The last two fixes by themselves, with the rate limit out of the way (one run each): chunked uploads of 32 MiB went from 1 of 5 to 5 of 5, and broken pipes from 6 to 0.
Without a limit, plain uploads carried 153, 155 and 169 MiB a second before, and 138, 171 and 145 after. That is 5% less in the mean, and within the spread.

## Who waits

One caller that does as it is told should still get its 429 at once, as the released docs say. So "every draft waits" was not built. Nor were two others, since on paper the faster upload wins there too:
demanding room for the largest block from all, and reserving room for whoever was refused.

| a draft waits if | result |
| --- | --- |
| it is larger than the key's last block (`rate-by-last-size`) | Large blocks got their share, but the client that had just won was back first. It had 14 of the 17 large blocks, and the streamed one got 1 of 35. |
| the draft before it was refused (`rate-every-second`) | It looked fair on real nodes: 24 of 61 and 58 of 113. In virtual time it locked step: the large draft always came behind a waiter, and was refused ten times of ten. |
| that, or it has queued behind a waiter | Chosen. |

Only the rate of bytes makes drafts wait. The rate of blocks favours no size.

**What it costs.** The first version let one key's waiters fill the queue of 64 MiB, and 19 of another key's 20 small drafts were refused. They now count only against keys that are over their rates, so in Go each such key can have that much waiting.
Over HTTP they still held memory for uploads. Beside three greedy uploaders, another key's blocks of 20 MiB took 0.1 to 0.9 s before and 0.1 to 1.8 s after, at the default rate.
At 4 MiB a second they took 0.3 to 0.8 s before. After, one took 5.7 s and one got 429. [A cap](#beside-another-key) ended that. Its blocks of 100 KB did not wait.

A full queue still refuses large drafts sooner. With only plain uploaders, one run took 14 of 25 of 32 MiB and 49 of 50 of 8 MiB, which is about half of the bytes each.

## Beside another key

A second model took up that cost. The API has 96 MiB, and a body gets at most half of what is free. So another key's block of 32 MiB needs all waiters to hold at most 32 MiB, and one of 16 MiB at most 64.
That is now their cap, on a node that signs for several listed producers. One key at the default `max_block_bytes` could not queue more anyway.

Three runs of 18 s for each row, on two real nodes with a signer. The other key published 20 MiB every few seconds.

| the greedy key | cap | its blocks of 32 MiB that got 200 | of 8 MiB | the other key's publishes |
| --- | --- | --- | --- | --- |
| three callers of 32 MiB, at 4 MiB a second | no | 3, 3, 3 | | 3.1 to 3.3 s, and in each run one of two got 429 after 6 s |
| | yes | 3, 3, 3 | | 0.1 to 0.2 s |
| two of 32 MiB and three of 8, at 32 MiB a second | no | 12, 12, 11 | 39, 38, 40 | 0.1 to 1.1 s |
| | yes | 2, 3, 2 | 79, 74, 79 | 0.1 to 0.3 s |

So it is a trade: on such a node the greedy key's widest blocks lose to its smaller ones again, which is a [known issue](../docs/known-issues.md#late).
It was chosen because the cost now falls on the key that is over its limit. These were only reasoned about:

| option | why not |
| --- | --- |
| A waiter gives its memory back to the API. | Only the API's queue admits uploads in order. The core's is full sooner for large drafts, so they would lose as well, and on nodes with one key too. |
| The cap grows by a second of the rate. | Greedy uploads then line up in the API's queue, a second each, and the other key's waits behind up to six. |
| Each key has memory of its own, and gives the shared memory back while it waits. | It should end both faults. It needs word from the core that a draft waits, and up to 64 MiB more for each such key. Try this first. |

A waiter also slept through a reload that raised the limit: for 82 s in the test, where it now goes at the reload.

## Other faults

| what happened | now |
| --- | --- |
| `larkcast publish --stream` gave up at a 429, in 4 of 7 runs, though it held the builder's bytes. | It sends them again, whole. |
| With 1,024 readers, a publish of 32 MiB got broken pipes for 30 s, and then said that its outcome was unknown. | Four connections beyond the limit get 2 s to read their 429. |
| `POST /v1/topics//batch`, as from an empty variable, was redirected to a post on the topic `batch`. | 404. |
| A `voter` of all zeros had the node's own key sign. | 403, as for a `producer`. |
| `Admits(d.Producer, n)` said `ErrNotListed` for a draft of the node's own key. | The zero key means the same in both. |
| Rust's URL library dropped the line end from the topic `"a\n"`, and so subscribed to `a`. | The node refuses the name. |
| The docs let a reader fall 32,768 votes behind. With votes of 32 KiB it is 1,024. | They say so. |

Left as they are: a large body with a wrong token or path is not read out. A chunked body of over 32 MiB is told that limit, even if the network's is lower.

## Nothing found

| what was run | what was checked |
| --- | --- |
| One byte over 16 and 32 MiB, and a block over the rate: `http.client`, `requests`, curl, the command and Rust, plain, chunked and streamed where they can. Go with one byte over 32 MiB. | Each got its 413 or 429. |
| Four nodes for 70 s: blocks of 32 MiB with header version 3 that were plain, chunked, streamed, slow, stalled, cancelled or retried after a hang-up. 945 readers that never read, 2,729 votes of up to 32 KiB, groups that changed each second, 256 topics with 337 returns, bans and a judge that rejects. Again with `-race`, blocks of 6 MiB and 105 such readers. | Every stream had each block once and in order, also through Rust and a consumer, and none that was cancelled. No vote was lost, and `max_age` counted exactly. Goroutines fell from 1,945 to 32, and descriptors from 971 to 20. No temporary file was left. Resident memory had not fallen 75 s later: up to 376 MB, with 78 MB live. |
| Four embedded nodes with `-race`: `ReadDraft`, `Begin`, contexts that end at random, `SetGroups`, and 541 subscriptions that were closed | All 141 accepted blocks came, and none of the 71 busy ones. All 394 votes came once. `Close` left no goroutine or descriptor. |
| Six kills of a producer amid the command's publishes of 32 MiB, limits lowered under an upload, a seal and its withdrawal, a restart with bans and 256 topics, and readers that stop | One block for each run of the command. Votes and `missed` added up. |
| 3,324 requests with odd, empty, huge, mistyped and repeated parameters and fields, with `-race` | No 500, hang or race. Answers, events and the calls to judges and signers fit the OpenAPI files. |
| 74 variants of the network file, the config file and the members, as other editors save them | 47 gave the expected result, and 26 were refused with their cause. One broke the test's own script. None was misread. |

Not tried: slow or lossy links, real disks, nodes of the release, and a proxy in front of the API.
