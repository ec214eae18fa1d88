# A key that was retired above its last block gave no note

**Found by** the fixers of other bugs (models), by reading.

## How it showed

With a mistyped `seq` under `[[retired]]`, neither old nodes nor a joiner said anything.

## Cause

The file was compared only with a block that is held at that number.

## Fix

A node that has caught up gives the note `network_file` if the key's last block is lower.

## Test

`TestAKeyThatIsRetiredAboveItsLastBlockIsNamed`.

## Cost

None.
