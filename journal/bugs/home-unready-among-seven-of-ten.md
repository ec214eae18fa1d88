# A home stays unready beside six ready peers once most public nodes have died

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

Three of four reachable nodes died, and a node behind NAT restarted. It needed `force-ready`, since only reachable nodes count in the rule on cut-off minorities. Before starts had a jury it was ready in 7 s.
# A restarted home stayed unready, though seven of ten nodes were up

**Found by** an independent tester (a model), on real processes. `f7e2ce67` holds.

## How it showed

Three of four public nodes died. A home restarted beside six ready peers, and stayed at `no_quorum`.

## Cause

The [rule against a cut-off minority](cut-off-minority-makes-a-node-ready.md) counted only reachable contacts.

## Fix

A node is outnumbered only if it has lost most of all its contacts too. Homes move to the public nodes that are left, so only those count that it had before the loss. Private peers do not count.
The count of reachable contacts stays, or a site of homes that shuts down for the night would outnumber the public nodes.

## Test

`TestARestartNeedsNoOperatorWhileNodesBehindNATMakeUpMostOfTheNetwork` failed before. In the tester's script the home is ready after 6.5 s, as on `f7e2ce67`.
`TestNodesBehindNATDoNotLiftAMinority` replaces a test whose side had 13 of 18 nodes. Its side has 13 of 27.

## Cost

A node can start on the side that has most nodes, while the side with most reachable ones confirms blocks. A juror now pings its contacts behind NAT too.
A home that has no session with other homes still sees only the public nodes, and calls itself outnumbered.
