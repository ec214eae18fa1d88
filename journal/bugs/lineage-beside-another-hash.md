# A lineage was accepted beside another hash

**Found by** the tester of [failovers](../record-of-failovers.md), a model.

## How it showed

An application changed the hash of a stored position and kept its lineage. The node accepted that. No skip was seen.

## Cause

The lineage had one checksum for the network and the position, so this read as a position of another network. Those must be accepted.

## Fix

A block's lineage ends in a *seal*: 21 bits of the position's checksum. We had thought that this needs a text which released nodes refuse.
But they ignore up to three bytes after the anchors if each has its top bit set, and they take a length that is padded with a zero, which says that there is a seal.

## Test

`TestALineageIsRefusedBesideAnotherHash`, `TestALineageIsAcceptedOnlyBesideItsOwnHashOrNone` and `TestASealChangesNothingThatTheAnchorsSayAndFitsTheStatedLength`.

## Cost

Five or six characters. Three kinds of lineage have no seal, until their reader's next block: those of earlier releases, those from a cursor that was cut to fit a URL, and those that it would take beyond 130 characters.
A sibling's lineage needs none, since the hash beside it is not used.
