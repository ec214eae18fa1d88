# A retry that overtakes its first try leaves that to make a second block

**Found by** the tester of the fix to retries (a model).

## How it showed

On busy cores a client published with neither number nor ID, hung up, and tried again within 25 ms. In 18 of 26,456 tries the retry was confirmed first, and the first try then made another block. `87fee5a` did it once in 6,092. With 300 ms between the tries it never happened.

## Cause

The late try looks like a new request with the bytes of a block whose caller has been answered.

## Fix

None was tried. A number or a request ID prevents it.

## Test

`TestATryThatItsRetryOvertakesMakesNoSecondBlock` was expected to fail, and now passes.

## Other options, and wrong guesses

Refusing repeated bytes from a client that has closed its side would also refuse one that half-closes on purpose, as `nc -N` does. And the node may not have seen the close yet.

## Cost

None.

## How it ended

The node no longer asks what a client has heard. It [refuses every bare request](../bare-publishes.md) whose bytes a retained block has.
