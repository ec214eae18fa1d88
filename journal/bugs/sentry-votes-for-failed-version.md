# A primary that was cut off with its sentry built on its failed block

**Found by** the tester of signers and judges (a model).

## How it showed

After the heal the primary had both versions, and named its own. The standby's confirmed block left the chain.

## Cause

My fix of `publish-after-rival-orphans-confirmed.md`. It asks contacts, and the only one was the sentry, which had saved the failed version first.

## Fix

A sentry answers its private peer with the result of a poll of its own contacts. That takes a flag and a new message.

## Test

`TestAPrimaryThatWasCutOffWithItsSentryBuildsOnTheConfirmedBlock`, `TestAStandbyThatRestartsBehindASentryBuildsOnTheConfirmedBlock`,
`TestAThirdNodeThatWasCutOffWithThePrimaryAndItsSentryBuildsOnTheConfirmedBlock`.

## Other options, and wrong guesses

The first fix had a node that may have signed the number itself skip the poll, and name the version that it saved last. That was a guess: a third node with the key that was
cut off with the primary, or that had restarted since, still named the failed version.

## Cost

A sentry of the last release still answers with its own choice. A contested block waits up to 3 s for a contact that has just died.
