# A standard EventSource repeats a gap, and gives up on a 429

**Found by** a model's review of the API against the specification of server-sent events.

## How it showed

The manual said that a gap ends the stream. A standard client takes any end for a broken connection: npm's `eventsource` got one gap four times in 20 s.
The manual also said to try again after a 429, but such a client closes for good on any status but 200.

## Fix

The manual and the OpenAPI file say to close the client on `gap`, and to open a new one after a refusal. The node is unchanged, since neither case skips or repeats a block,
and the application gets an event in both.

## Other options

None of these was built.

| option | why not |
| --- | --- |
| Give the gap an ID, and answer that ID with 204, which stops the client. | The ID replaces the client's cursor. A program that stores each event's ID could never ask again, though a gap closes when a holder returns. |
| Give the gap its checkpoint as the ID. | The client would pass the missing blocks without the application's consent. |
| Send a long `retry:` with the gap. | It would slow every later reconnection too. |
| Answer 200 and end the stream, in place of 429. | The limit on connections refuses before the request is read, so the node cannot tell a stream from a publish. |

## Test

`TestAGapEndsTheStream` holds that a gap has no ID, and that a reconnection gets the same gap.
Against a real node, `eventsource` 4 got the gap twice in 12 s, and once if it was closed on it. At the limit on connections it reported 429 and closed.
