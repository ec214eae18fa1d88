# Some changes of the network file were never read

**Found by** a trial of public bug reports, and the tester of the operator's tools (both models).

## How it showed

A key was exchanged for another, and was still listed 12 s later: when the new file had the same size and a fixed time of modification, as on Nix, or was unreadable at first.

## Cause

The stamp of the file was its size and time of modification. And a reload that failed marked the stamp as seen, so a passing error was never tried again.

## Fix

The stamp also has the device, the inode and the time of the inode's change, which no tool can set. After an error of reading, the file is tried at every look. A file that was read and is wrong is not.

## Test

`TestAFileWithTheSameSizeAndTimeIsReadOnceItStandsStill` and `TestAFileThatCouldNotBeReadIsTriedAgainAndAWrongOneIsNot`.

## Other options, and wrong guesses

A hash of the content would be exact, but reads up to 27 MB every 2 s for the largest lists.

## Cost

None.
