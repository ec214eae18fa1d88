# A validator whose sentry was listed by both families never got ready

**Found by** a tester (a model), on real processes.

## How it showed

It stayed at `no_quorum`, with one sentry or two.

## Cause

As in [dual-stack-no-mesh](dual-stack-no-mesh.md): each tick ended the session. The node also took its two addresses for two sentries, of which one was missing.

## Fix

The same fix. A sentry is missing only if its node has no session at any listed address.

## Test

`TestAValidatorKeepsItsSessionWithASentryThatIsListedByBothFamilies`, and the tester's script.

## Cost

None.
