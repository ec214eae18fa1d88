# One peer's false age took a block out of the window

**Found by** earlier work, in a random schedule; judged a bug by the reviewer of the record (a model).

## How it showed

A node came back from a short outage. The first peer to list the block that it had missed gave it an age of 59 minutes. A minute later the node told joiners to start above it, and passed the false age on.

## Cause

The lowest of several ages counted, but only until the save. Catch-up lists each range from one peer, and a small block is saved two round trips later, so there was usually one age.

## Fix

`chain/age.go`: a block whose age is over a minute is fetched as before, but waits in the queue for the disk until a second, chosen peer has listed it. The node asks a random other holder every 300 ms. With no other holder, or no answer in 3 s, it takes the one age.

## Test

`TestOnePeersFalseAgeDoesNotTakeABlockOutOfTheWindow`, which was expected to fail. `TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock` guards the other side.

## Other options, and wrong guesses

None of these was built:

- Saving an unchecked block as young. Under packet loss nearly every joiner would have some, and one young block keeps all later ones, so the documented disk would not do.
- Lowering the age after the save. That needs a new record in the store, and a crash in between keeps the lie.
- Checking only the last block of each minute, since ages fall with the number. A liar that gives all blocks one age then costs a round trip for each.

Two liars that are both asked, or a liar that is the only holder in reach, still get their age believed.

## Cost

After an outage of over a minute, each header is listed twice. The second listing runs beside the fetch.
