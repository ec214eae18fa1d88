# The node did not start on a full ext4 disk

**Found by** a model that tried a public bug report of another system here, and the tester of the operator's tools (a model).

## How it showed

`the API's socket: mkdir .api: no space left on device`, out of blocks or of inodes.

## Cause

The socket was made in a new private folder, which takes a block and an inode, and takes an inode itself.

## Fix

The socket is bound in place, and restricted to its owner before it listens. A stop leaves the empty `.api.spare`, whose inode the next start uses. Without one it takes the reserve's.

## Test

`TestTheSocketIsItsOwnersAloneEvenInADeepFolder` checks the spare. Only the case script fills a real ext4 disk.

## Other options, and wrong guesses

Leaving the socket itself as the spare would trouble tools that copy a stopped folder.

## Cost

One more empty file in a stopped node's folder.
