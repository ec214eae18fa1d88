# With its trusted nodes down, a CometBFT chain stopped broadcasting proposals

**Found by** an independent tester (a model), on real processes.

## How it showed

After 4,096 proposals of one validator, none of the next 329 came by broadcast. Catch-up kept the chain going, and no log line told of it.

## Cause

The connector waits for no confirmation, but its blocks stayed pending for lack of trusted receipts, up to the limit. The refusals were logged at the debug level.

## Fix

The connector sets `Config.NoTrustedConfirmations`, so any peer's receipt settles a proposal. That also ends the wait for trusted nodes after a lost disk, and the connector's `ForceReady` for it is deleted. A broadcast that is given up is logged as an error.

Asking for `trusted_confirmations = false` in the manual would leave existing files broken. Dropping the oldest pending block would touch the rules that keep every other program's blocks.

## Test

`ProposalsAreConfirmedThoughTheTrustedNodesAreDown` failed without the fix. `Proposal_WaitsForNoSilentTrustedNode` now starts its node with that setting.

## Cost

One more field in `Config`. Contacts can confirm a proposal that they withhold, which consensus does not mind.
