# An older mapping hides a forwarded port

**Found by** the [second reader of loosened tests](../reviewed-tests.md), a model. **Open.**

If a simulated router answers from an older mapping, a newcomer may not reach the node within 3 s. The simulated router had been made kinder. No new fix has been tried.

`TestANodeIsDialedAtItsForwardedPortThoughItsRouterAnswersFromAnother` is expected to fail.
