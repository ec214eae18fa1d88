# `small_buffer` missed buffers of 2 to 4 MiB

**Found by** earlier testers (models).

## How it showed

With `rmem_max` between 2 and 4 MiB, the kernel's drops were blamed on the processor.

## Cause

Linux reports twice the size that it granted, and that was compared with the size that was asked for.

## Fix

It is compared with twice that size.

## Test

A row in the table of `notes_test.go`.

## Other options, and wrong guesses

None.

## Cost

None.
