# The audit failed the upgrade from 87fee5a, and never tried a rolling one

**Found by** the tester of the operator's tools (a model).

## How it showed

`audit -only folders -released` reported two violations of a product that was right.

## Cause

One step took every release to speak an older wire protocol, and expected a new node not to get ready with it.

## Fix

That step is played only for such releases. From one of today's protocol, the loaded network is upgraded one node at a time.

## Test

`go run ./audit -only folders,upgrade -released BINARY`.

## Cost

None.
