# A primary that was cut off with its sentry built on its failed block

**Found by** the tester of signers and judges (a model).

## How it showed

After the heal the primary had both versions, and named its own. The standby's confirmed block left the chain.

## Cause

My fix of `publish-after-rival-orphans-confirmed.md`. It asks contacts, and the only one was the sentry, which had saved the failed version first.

## Fix

Behind sentries, a node that may have signed that number itself does not ask, and names the version that it saved last.

## Test

`TestAPrimaryThatWasCutOffWithItsSentryBuildsOnTheConfirmedBlock`.

## Other options, and wrong guesses

A sentry could ask its own contacts, as in a search. That was not built. So a third node with the key that was cut off with the primary and its sentry, or that restarts behind sentries before it publishes, can still name the failed version.

## Cost

None.
