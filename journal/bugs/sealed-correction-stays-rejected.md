# A sealed key's corrected block stayed rejected

**Found by** a tester (a model), with the acceptance script `sealed-keys-corrected-block-stays-rejected`.

**How it showed.** A node that was down for the correction gave its readers that confirmed block only as `rejected`.

**Cause.** The rule against a second header for a held body took a passed header for the body: `Store.Find` returned both.

**Fix.** Only an accepted header shuts out another. The store's lookups are now `Headers`, `FindHeader` and `FindBody`, so that each caller has to choose. Of about 100 callers, three more meant the body: a read, its explanation, and a sentry's answer to one.

**Cost.** A thief can give a rejected ancestor a label that judges accept. The body is still the owner's.

**Test.** `TestSealLetsInACorrectedLabel`.
