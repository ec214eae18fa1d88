# A trusted node read all former keys every second

**Found by** `TestWorkThroughRandomHistories`, when a model first wrote it.

**How it showed.** With 3,457 former keys, one trusted node more than doubled what a whole network of five allocated.

**Cause.** It compared the state of each key that has left, up to 16,384 of them, with its statement at every tick.

**Fix.** It does so only after a change of the lists, or of the state or history of such a key. `Store.DeparturesChanged` tells that from revisions which the store already kept.

**Test.** That schedule.

**Cost.** None. One such change still has all keys read once.
