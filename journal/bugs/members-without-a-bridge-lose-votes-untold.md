# Members without a bridge lose votes in silence

**Found by** an independent tester (a model), on real nodes. **It is open.**

## How it shows

Two members have only IPv6, the holders of votes only IPv4, and all votes exceed 70% of each common peer's downlink. A member gets 0 of 500 votes, and its own 500 accepted ones reach no fast node.
It is ready, has no note, and no stream is told. `dfdd41a6` does the same. A single member refuses casts, and is told `unknown`.

## Cause

`bridge.seek` takes a node for alone only if it reaches no standing holder, and the other member is one. Only a node that is alone refuses casts. The two also vouch for each other's census.
The fast nodes reach every anchor, so nothing shows them the rift.

## What is left to try

- While a node has been apart with no bridge for 3 s, let no peer vouch for those periods, and give the note. But one stranger that names a false anchor could then have every stream told `unknown` for good.
- Refuse casts then too. The larger side would also refuse, whenever one narrow node's anchor is a member. So it needs a rule for the smaller side, such as fewer than four holders, and more narrow peers beyond reach than those.
  The death of holders looks the same for some seconds, and the first 3 s of casts are still lost untold.
- Have a narrow node without room pass on the census alone, which is small. Both sides would then count their losses. This treats the cause, and needs a change of the protocol.

None was built: each changes what networks without bridges do, and no time was left to run the fault schedules on that.

## Test

`TestBridge_MembersWithoutOneLoseNothingUntold` is expected to fail. No report covers 8,000 votes to a member, or 20 from it.
