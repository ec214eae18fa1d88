# Nodes that joined together missed a retired key's sibling

**Found by** an independent tester (a model), on real processes.

## How it showed

A key's last block had two confirmed versions, which all 3 nodes held. It was retired, and 8 nodes joined. After 45 s, 7 or 8 of them were ready without the other version.

## Cause

A joiner has no deadline for witnesses, so it wanted most contacts, and most were joiners.

## Fix

For its first hour, as many holders as confirm a block are enough, as they are for the end of a former key's history. That holds only from its base on, so an expired key gains nothing.

## Test

`TestNodesThatJoinTogetherGetARetiredKeysSiblings`.

## Cost

That many accomplices can give a joiner a sibling of a closed key's retained block.
