# Old blocks were saved as 10 s old, and kept a full node unready

**Found by** the tester of the clients (a model), as what was left of [another bug](acked-all-still-full.md).

## How it showed

Of four full nodes whose consumer had acknowledged everything, two went on after five minutes. The others were still full after ten. Their tables gave blocks of 100 minutes an age of 12 s.

## Cause

An age past the window from a peer whose head the node lacks is taken as 10 s, and the lowest age counts. The rest was thrown away. So the blocks were too young to go, even by the rule for a full disk whose peers have pruned them.

## Fix

The rest counts as downtime. That expires nothing by itself, but a nearly full node drops such a block once most peers have.

## Test

`TestAnAgeThatIsNotBelievedStillCountsAsDowntime`.

## Other options, and wrong guesses

The five minutes themselves stay. They are what lets a follower that is no consumer see a block which was old when it came.

## Cost

None. A peer could already name any downtime.
