# A reset with the same genesis file silences a validator with a new disk

**Found by** a tester, a model, on real processes of `cdfad283`. `f7e2ce67` has the same cause.

**How it showed.** Four validators were reset at height 60, as by `unsafe-reset-all`, and one also lost Larkcast's folder. That one signed 0 to 3 of 16 blocks.
With all four folders removed, or on CometBFT's own layer, it signed all.

**Cause.** As in [relaunch-silences-a-new-validator](relaunch-silences-a-new-validator.md): labels name no chain, so the node defers the old run's proposals, and the new ones wait behind them.
That fix compares the ID and the genesis time, which such a reset keeps.

**Two fixes were considered at first, and not built.**

- Refuse a used store beside empty CometBFT data. One node that is reset to sync a running chain again looks just the same, and it works today.
- Put the previous block's hash in each label. A node that lags cannot tell a foreign hash from one that it has yet to reach, so it would still defer.

**Fix.** The judge defers no height any more. Deferring protected nothing, since a validator can publish as much under old labels.
A key's proposal for a lower height voids its earlier ones in the inbox, so consensus gets the new run's.

That was not enough. A validator that had fetched its own old proposals gave one to consensus before that could propose. So it never published a new one, and lost each of its rounds up to the old height.
The first real run missed this, and the test showed it. A node now opens no turn of its own from the store.

| four validators, reset at height 60, one run each | of the first 21 commits, signed by the one with a new disk |
| --- | --- |
| CometBFT's own layer | 21 |
| `977975b4` | 4 |
| without deferring | 21 |

**Test.** `TestARelaunchFromTheSameGenesisFileSilencesNoValidatorWithANewDisk` replaces the one that wanted the start refused. `TestALowerHeightVoidsTheKeysEarlierProposals` has the rule.

**Cost.** The new node can prevote nil once for each proposer, if it takes an old proposal before the first new one has come.
