# A node behind sentries could not state-sync

**Found by** an independent tester (a model), on real processes.

## How it showed

With two healthy `rpc_servers`, `Start` never returned. With its sentry as one of them, state sync failed for lack of a witness.

## Cause

The light client dialed its servers, and a node behind sentries can dial only those.

## Fix

The node sends an HTTP `CONNECT` on a sentry's light service. The sentry takes that only from its private peers, and only to another node's light service. Refusing such servers at the start was not built: a node with one sentry could then never sync.

## Test

`StateSyncReachesItsServersThroughASentry` failed without the fix. `TheLightServiceConnectsNoStranger` tests the refusal.

## Cost

The sentry must run this release, and sees the calls, so it could hide a witness's objection. The trusted hash still binds it. Each connection takes one of its light service's 32 places.
