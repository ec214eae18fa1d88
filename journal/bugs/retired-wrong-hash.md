# A mistyped hash under [[retired]] silently cost joiners a confirmed block

**Found by** the tester of the operator's tools (a model).

## How it showed

With one digit wrong, running nodes took the file with no word. A joiner got all blocks but the last, was ready with no note, and answered 404 for it.

## Cause

The header was refused as beyond the retired history, but only numbers above the entry's own counted as excluded. Nothing compared the entry with the store.

## Fix

A genuine header with the entry's number and another hash is excluded like a later one: the note `block_excluded` gives the right hash, and reads get 403. A node that holds that number only with other hashes has the note `network_file`.

## Test

`TestAKeyThatIsRetiredAtAWrongHashIsNamedOnOldNodesAndJoiners`.

## Other options, and wrong guesses

Refusing the reload was weighed and dropped: after a fork the operator may mean a version that this node lacks. Taking the peers' block anyway would let a retired key choose its last block.

## Cost

None.
