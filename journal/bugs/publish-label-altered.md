# `publish --label` signed other bytes than it was given

**Found by** the tester of the clients (a model).

## How it showed

The label 0x0190 was signed and confirmed as 0x01efbfbd, with exit 0. A file whose name is not UTF-8 was "not found".

## Cause

The flag library passes each text through `encoding/json`, which replaces invalid bytes.

## Fix

`cmdline` puts the given bytes back, for every text flag and argument of every command, paths included.

## Test

`TestALabelAndAFileNameNeedNotBeUTF8`.

## Other options, and wrong guesses

Refusing such text was simpler, but binary labels are documented, and so is any file.

## Cost

None.
