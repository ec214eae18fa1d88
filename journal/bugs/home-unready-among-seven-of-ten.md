# A home stays unready beside six ready peers once most public nodes have died

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

Three of four reachable nodes died, and a node behind NAT restarted. It needed `force-ready`, since only reachable nodes count in the rule on cut-off minorities. Before starts had a jury it was ready in 7 s.
