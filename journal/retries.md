# A publish that carries no number

The rule on what a caller was told was replaced: see [bare-publishes](bare-publishes.md). Request IDs stay.

## The problem

`curl --retry 2` on a pending publish made three blocks: pending is a 504, curl retries a 504, and each request took the next number.

The first fix guessed: the same bytes were the same block until some request had been told that it was confirmed. It was wrong both ways.

- A new "empty" block got 200 and the number of an old one that had been sent with `wait=0`, or that a lost disk had forgotten. It was never published.
- A retry made a second block while the first request's connection lingered, since only requests that had ended counted.

The wrong assumption was that "a client that has never seen a success cannot mean a new block". There can be two clients, and one client can hear of a block through its successor.

## Options

| option | outcome |
| --- | --- |
| Answer pending with a status that clients do not retry | A 2xx would be taken for confirmed. A 4xx stops curl, but not a retry after a broken connection. |
| Require `seq` or an ID | Exact, but breaks every released program and the one-line curl. |
| Refuse all bytes that a retained block has | Exact, but a chain with empty blocks could never leave out `seq`. |
| Refuse until any later block is reported confirmed | Another client's success lifts the refusal, and the retry is doubled. |
| Refuse by what that block's own caller was told | Chosen. A later confirmation lifts it only if the caller did not ask to wait. |

The decision is made when the chain numbers the draft (`Request.Number`). Drafts of one key take turns there, so the earlier ones are saved or
refused, and concurrent calls need no case of their own. The body's hash is known by then too.

## Clients that retry by themselves

| option | outcome |
| --- | --- |
| Ask for the next number and pin it | Never doubles. But two clients with the same bytes pin the same number and both are told yes, and every lost race uploads the body again. Not built. |
| A request ID, recorded after the save | A kill during the block's sync leaves a block with no owner, and the retry must be refused. Not built. |
| A request ID, recorded before the signature | Chosen. |

An ID alone is not enough once the record is lost: the node would take an unknown ID for a new request. So later tries say `retry`, and are refused if
any block with their bytes has an unknown maker.

Real processes on loopback: four loops of `larkcast publish`, every third block the same "empty", and the producer killed or stopped 27 times in 45 s. One run each.

| | successes | blocks | successes that shared a number | blocks whose command failed |
| --- | --- | --- | --- | --- |
| the guess | 2,201 | 2,075 | 150 | 24 |
| this rule | 1,415 | 1,415 | 0 | 0 |

84 commands were refused as ambiguous. The totals differ partly because a command now waits through a restart, and the machine was shared. Seven more runs, of 52 to 58
restarts each, also had exactly one block for each success.

## The file

`answers` is a log of checksummed lines, and whatever it lacks counts as never told. "Confirmed" holds in memory before the answer is sent, so that a quick client is not
refused, and reaches the file after, so that a crash in between leaves the doubt. If the write to the client fails, it is taken back.

At first no line was synced, for fear of doubling a publish's syncs. Then it was measured, as milliseconds for a confirmed publish over HTTP on four real nodes, three runs of 200 on a busy machine:

| | 1 KB | 1.5 MB |
| --- | --- | --- |
| the guess | 13.9, 7.2, 7.8 | 51.7, 47.4, 53.9 |
| no line synced | 8.4, 7.9, 10.0 | 45.5, 51.2, 49.2 |
| every line synced | 8.2, 8.3, 8.7 | 45.1, 46.2, 45.8 |

The cost is below the noise on that disk. So the line with a request's ID is synced, and a client finds its block after a power loss too. The other lines gain nothing by it.

## What is left

- A kill just after an answer is sent leaves its block in doubt, so its bytes are refused until one request gives them a number. On an overloaded machine that happened in two of three
  runs of about 50 restarts. Saving first would turn those refusals into silent duplicates.
- A 200 that was sent and never read looks like one that was read. A bare retry after it makes a second block. Only `seq` or an ID can cover that.
- A block sent with `wait=0`, or made on a disk that is gone, is out of doubt once a later one is confirmed. A bare retry that comes after another client's success is doubled.
  Otherwise every old "empty" would be refused for an hour.

## The released recipe

The released manual told programs to send `wait=0` and later repeat the last request, with no number. A first version kept that pair as one publish if nothing came
between. But a client that means a second "empty" block there sends the same two requests, and was told 200 for a block that was never made: the very fault, in a smaller
window. No node can tell the two apart, so the repeat is refused like any other, and the recipe now passes the `seq` that the first answer gave. That is the one upgrade step.
