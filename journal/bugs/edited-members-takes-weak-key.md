# An edited `members` file took a key that anybody can sign for

**Found by** an independent tester (a model), on real processes.

## How it showed

`members` was edited as the manual says, with the all-zero key as a producer. The node got ready and listed it.

## Cause

Only the API and the network file checked keys.

## Fix

A file without a checksum has all its keys checked before it gets one. A bad key stops the start, and is named.

## Test

`TestAnEditedMembersFileCannotListAKeyThatAnybodyHas`.

## Cost

None for a file that the node wrote. A file that an earlier release has already given its checksum is not checked.
