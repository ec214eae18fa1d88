# A reset with the same genesis file silences a validator with a new disk

**Found by** a tester, a model, on real processes of `cdfad283`. **It is open.** `f7e2ce67` has the same cause.

**How it showed.** Four validators were reset at height 60, as by `unsafe-reset-all`, and one also lost Larkcast's folder. That one signed 0 to 3 of 16 blocks.
With all four folders removed, or on CometBFT's own layer, it signed all.

**Cause.** As in [relaunch-silences-a-new-validator](relaunch-silences-a-new-validator.md): labels name no chain, so the node defers the old run's proposals, and the new ones wait behind them.
That fix compares the ID and the genesis time, which such a reset keeps.

**No fix was built.** I considered two.

- Refuse a used store beside empty CometBFT data. One node that is reset to sync a running chain again looks just the same, and it works today.
- Put the previous block's hash in each label. A node that lags cannot tell a foreign hash from one that it has yet to reach, so it would still defer.

The manual now asks for empty stores at every relaunch. `TestARelaunchFromTheSameGenesisFileIsNoticed` is expected to fail. It shows that the start is not refused, and not the missed blocks.
