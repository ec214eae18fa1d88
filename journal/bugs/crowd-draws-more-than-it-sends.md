# A crowd draws more bytes than it sends

**Found by** the [second reader of loosened tests](../reviewed-tests.md), a model. **Open.**

Thousands of identities from one subnet make a node send 1.4 times their bytes. The test had been loosened to allow that. No new fix has been tried.

`TestThousandsOfIdentitiesDrawNoMoreBytesThanTheySend` is expected to fail.
