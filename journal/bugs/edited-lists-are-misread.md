# Each edited file had a reader of its own

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

One comment in `bans` lifted every ban. A byte order mark or a comment in `topics.txt` stopped the start. Bare CR line ends lost the addresses after a comment in `peers`. A ban of a year became 30 days in silence, and an empty file meant no bans.

## Cause

Three files had three parsers, and only that of `peers` knew comments.

## Fix

`datadir.lines` reads all three. A damaged file of bans keeps those that can be read. One with neither a checksum nor a ban is noted, since a cut inside the checksum looks like a comment. A ban that is too long has a note.

## Test

`TestFilesThatAnEditorSavedKeepTheirValue`, `TestAFileThatIsFlippedOrCutIsReadRightOrRefusedAndKept` (now with `bans`), `TestTheFileMayComeFromAnEditor`, `TestABanInTheFileIsNotCutInSilence`, and `TestADamagedFileOfBansLosesOnlyTheDamagedOnes`, which replaces a test that wanted all bans gone. All failed before.

## Cost

A flipped bit in a key bans a key that nobody has, for up to 30 days. `topics.txt` gets no checksum, since the release would refuse the comment.
