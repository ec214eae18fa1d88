# The example chain could stop with one validator dead and one behind

**Found by** the tester of the Go API (a model), as a lead.

## How it showed

By reading: of four validators, one missed a commit for which the dead one had voted. It learns of the commit only from the next proposal. If that was its own turn or the dead one's, the two others waited for ever.

## Cause

A round ended only once a quorum had been in it.

## Fix

It ends once over a third have, which is also enough to make the others follow. Safety does not depend on when rounds end.

## Test

`TestTwoValidatorsOfFourGoOnToTheNextRound` checks the rule. The whole story was not staged.

## Cost

None.
