# `larkcast publish` reported a refusal for a block that it had published

**Found by** a tester (a model).

## How it showed

The node crashed between the save and the answer, and its key was retired before it was back. The command printed that the key is not a producer, though every node held the block.

## Cause

The client took any refusal of a retry, other than `not_ready` and `busy`, for the outcome of the whole request. A node refuses an unlisted key before it looks at the request's ID.

## Fix

The client lists the answers that hold for all tries. After any other it says that the block may or may not have been published, or that it is pending if a try has named it. That goes for the first try of `--retry` too.

## Test

`TestARefusalOfTheKeyDoesNotDenyAnEarlierTry`.

## Other options, and wrong guesses

The node could answer the repeat for a removed key, but it takes no drafts of such a key, and peers that no longer list it give no receipts.

## Cost

None.
