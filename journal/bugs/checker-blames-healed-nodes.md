# The checker called healed nodes unready for nothing

**Found by** the lab's checker, after a heal among 10,000 real nodes. A model traced it from the record.

**How it showed.** 70 nodes were reported as unready for about 5 s "though they lacked nothing", and 37 as refusing casts.

**Cause.** The three that we traced lacked four blocks, up to 10 s old, that the large side held. They were right to be unready. The checker rounds a partition's end up to its tolerance, here from 43.0 to 43.45 s.
Another node of the small side had the blocks at 43.2 s, which put them in reach. The checker asked then whether a third of the nodes in reach held them, and still counted only the small side.

**Fix.** It asks at its next edge. The same record then keeps promises 2 and 5. A simulated run has no tolerance, and is judged as before.

**Test.** `TestAHealedNodeMayBeUnreadyThoughAPeerOfItsSideWasQuicker`.

**Cost.** None.
