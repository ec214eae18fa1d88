# A signer in Rust could not refuse

**Found by** a tester, a model, on real nodes.

## How it showed

After a failover in the middle of an upgrade, the standby got `signer_failed` 23 times of 23. The same service in another language, answering 403, was asked for the other header version at once.

## Cause

`remote_signer` turned every error into status 500, which the node takes for a fault and not for a refusal.

## Fix

The error `WontSign` gives 403.

## Test

`a_signers_refusal_is_no_fault` in the crate, which got 500 before. The tester's script passes once its signer returns that error.

## Cost

One more public type.
