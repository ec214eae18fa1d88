# Among three nodes, one holder and a late answer make a node unready

**Found by** an independent tester (a model), on three real processes with 20% loss. **Open:** no fix has been tried.

## How it shows

One node alone holds a block, since its uplink is slow or it has listed its own key first. The others are unready for 10 s or more, some repeatedly. No answer is wrong.

## Cause

A peer whose answer is overdue is no respondent, so the holder is one of one. Once the other answers, the holder is still over a third, and that keeps the node unready for 10 s.

**Left to try:** count a late peer until it is found silent. A node must still be unready by the tenth second when peers that lack the block die.

## Test

`TestOneHolderOfTwoPeersMakesNoNodeUnreadyWhenTheOthersAnswerIsLate` is expected to fail.
