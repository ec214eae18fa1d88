# A publish with neither a number nor an ID

## The problem

Such a *bare* publish was [refused or not by what the earlier block's caller had been told](retries.md). Three ways to a second block were left.

| how | seen |
| --- | --- |
| The disk is lost, a later block is confirmed, and then the retry comes. | Always. |
| A retry [overtakes its first try](bugs/retry-overtakes-hung-up-try.md). | 18 of 26,456 tries. |
| A retry comes while a later block's answer is being sent to a client that has gone. | 2 to 6% of the rounds of a script that aims at it. |

They have one cause. A server knows that it has sent an answer, and never that it was read, nor by whom. Three earlier fixes had each narrowed a window.

## Options

| option | outcome |
| --- | --- |
| Look for a hang-up before each answer, and make a retry wait for any answer in flight | Not built. It closes the third row alone. |
| Refuse all bytes that a retained block has | Exact. But a Go loop that publishes empty blocks would stop at its second, and a return value cannot be lost. |
| The same, unless this process has returned success to Go for the *last* such block | Not built. A gives up on block 1, B makes block 2 with the same bytes by number, and A's retry makes block 3. |
| The same, for *every* such block, and before the call began | Chosen. |

"Before the call began" is for concurrent calls. Drafts take turns, so the first of two equal calls can return before the second is numbered, whose caller cannot have known of that.

The HTTP API is a Go caller too. It sets `Draft.Retry` on every request without an ID, which used to be invalid. So `Draft.Forwarded` and
`Publication.Answer` went, and nothing came in their place.

## What it costs

- An HTTP client that repeats bytes must pass `seq` or an ID. So must a Go program after a restart, until the old blocks have expired.
- A request with a new ID is no longer refused while an equal block is pending, so running `larkcast publish` twice makes two blocks. To keep that refusal,
  an ID would have had to mean "probably new". The command's error names the `--seq` or `--retry` that is safe.
- A node that has lost `answers` and starts at a checkpoint has never seen the blocks below it. Its disk and messages are the same whether or not
  one of them has the request's bytes. It refuses a retry by ID or number there, and takes a bare publish for new. The alternative is to refuse every bare
  publish for 90 minutes on each node that joins late.

## What is still stored

Request IDs, and which blocks are confirmed, since the chain needs that after a restart. It is noted when the chain reports it, whether or not anybody waits.
The file's format is unchanged.

The first guess was to keep the list of entries for each content and change only the test. But the new rule asks about all of them, and 100 empty blocks a second for 90 minutes make
540,000. The old search for an ID walked them too. So each key's entries are now sorted by number, expire from the front, and have an index for each question.
With that many entries, all with IDs, one run each on a shared machine:

| | equal bytes, before | after | distinct bytes, before | after |
| --- | --- | --- | --- | --- |
| Numbering a retry by ID, with its sync | 14.7 ms | 0.35 ms | 0.55 ms | 0.29 ms |
| The first publish after a start | 3.5 s | 0.03 s | 3.6 s | 0.04 s |
| Rewriting the file, which holds up publishes about twice an hour | 3.9 s | 1.2 s | 4.5 s | 1.1 s |
| Opening | 4.2 s | 5.8 s | 4.9 s | 3.9 s |
| Memory | 43 MB | 135 MB | 153 MB | 175 MB |

The rewrite could move to the background. That was not tried.

On three real nodes, a confirmed publish took as long as before, within the noise of three alternating runs: 6 to 11 ms for 1 KB and about 40 ms for 1.5 MB over HTTP.
A refusal takes 2 ms and 10 ms.

## Checked on real processes

| script | `92772d5` | now |
| --- | --- | --- |
| The third row above, for a minute | 2 to 6% of the rounds | 0 of 4,563 |
| Clients that hang up and retry for 45 s, through 17 kills, pauses and cuts | 5 requests doubled, in 32,398 tries | 0 in 30,496 |

Two of the testers' scripts had the old rule in them, and were fitted.

- The second above excused a doubled bare request after a lost disk, or when it was overtaken. Both columns are without those excuses.
- One demanded that a bare publish of an old block's bytes make a new block. It now demands `ambiguous` with exactly the right two numbers,
  and then that `seq=next` makes the block and that a peer has it.
