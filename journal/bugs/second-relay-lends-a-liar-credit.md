# One contact's invented receipts counted once another had relayed any

**Found by** a second reader (a model), in the code. The chain's test world shows it.

**How it showed.** A producer that is behind NAT, or takes no TCP calls, had two contacts and needed three copies. The honest one relayed the liar's own receipt. The liar's invented ones then counted.

**Cause.** Two witnesses made every relay's word count.

**Fix.** The producer leaves out the word of whichever relay adds most, unless the operator has named that one. So no single relay can raise the count.

That alone would leave more sound publishes pending. So a late request also asks the replicas beyond a relay to sign. A signed receipt counts through any relay if its key is a listed producer, voter or trusted node,
or one that the producer remembers as a contact. Each counts once for its place. The signature covers the request too, so a relay cannot ask for less. That also serves [a producer that reaches one node](full-contacts-strand-a-nat-producer.md#a-producer-that-reaches-one-node).

**Cost.** An unlisted follower that the producer has never met counts only if two relays name it, or each of two has one of its own. A signed receipt has 65 more bytes, and costs a signature and a check. Only repeated requests ask for one.
`dfdd41a6` skips the flag and the signature, as replica and as relay, so through it the first rule alone applies.

**Left.** Two hostile relays can still invent receipts. And [validators at another site](validators-are-no-replicas.md) still do not count: a receipt that a sentry passed to a stranger would tell it which sentry shields which validator, and a signed one would prove it.

**Tests.** `TestReceipts_SecondRelayLendsALiarNothing` and `TestReceipts_KnownKeysCountThroughOneRelay`. Schedule 25000012s now passes, and fails again without the signatures. Three of the four seeds of `one-relay` stay open.
In `TestABootstrapNodesWordCountsOnceAnotherContactHasTheBlock` the relay now drops the signatures. Its replicas are earlier contacts, which would else confirm the block rightly, before the rule under test.
