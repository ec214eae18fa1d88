# Nodes of an older release hid a provider

**Found by** an independent tester (a model).

## How it showed

The 12 nodes closest to a service ran `92772d5`. Of 67 upgraded nodes, 46 did not find its provider.

## Cause

Providers and searches looked up eight nodes and then left out the old ones, so nobody held the record.

## Fix

While old nodes leave too few holders, both go on to further places that they derive alike.

## Test

`TestAProviderIsFoundThoughTheClosestNodesAreTooOld`.

## Other options

A wider lookup cannot see past the closest eight, since each answer names only those.

## Cost

Up to 16 lookups in place of one, only while such nodes run. A search by `f7e2ce67` still looks at the first place alone.
