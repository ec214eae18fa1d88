# The checker blamed a voter for refusing casts while all its peers had wrong clocks

**Found by** the random schedules, as 1170v.

## How it showed

In a network of three, the clocks of two nodes were 26 hours behind from 8.8 to 18.3 s. The third refused 384 casts, all between 11.0 and 16.4 s. The checker said that it had no cause to.

## Cause

Both peers must drop votes that are outside their window, so they declined every handoff. A vote that the node accepted then could reach nobody. The promise is that "a node refuses a cast that it cannot spread", so the node was right and the checker's rule did not know this cause.

## Fix

The checker accepts a refusal while clocks keep the vote from every node in reach, or from most of them if the voter's own clock is the wrong one. It works that out from the faults alone. The node had the opposite bug: [a quiet voter did not refuse](unheard-voter-accepts.md).

## Test

1170v in `TestAVoterWhosePeersAllHaveWrongClocksMayRefuse`. `TestClocksExcuseARefusalOnlyIfTheyKeepTheVoteFromSpreading` holds that one right clock in reach, or an error within the window, excuses nothing.

## Other options, and wrong guesses

Accepting those casts would turn refusals into lost votes.

## Cost

None.
