# Trusted nodes that lagged drew more callers, and confirmed nothing

**Found by** a real run of 10,000 nodes that all restarted. A model traced it.

[Trusted nodes that lag](../lagging-trusted-nodes.md) has the causes, the options, the cost and the tests.
