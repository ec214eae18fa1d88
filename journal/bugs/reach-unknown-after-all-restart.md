# After all nodes restarted, most relays relayed nothing for a minute

**Found by** a real run of 10,000 nodes: 64 of 89 sampled relays no longer relayed, and the p95 stayed over 3 s. A model traced it.

**Cause.** A restarted node trusts no dial-back for 45 s, and after a restart of all no peer can vouch for its last run. So it depends on dialing its own address, which is the first that it remembers.
The remembered addresses, with the store's, went into the list of lost peers, which keeps the last 128.

**Fix.** That list takes the first 128. The node also resumes its reach once two peers see it at that address, which needs no Hello to come back.

**Result.** Among 1,000 simulated nodes of `all-restart`, 715 of 720 relays relay again 2 s after the restart, where 480 did. Later blocks have a p95 of 0.39 to 0.46 s, and the calm ones of 0.39 to 0.48 s. It has not been run at 10,000.

**Other option.** A dial of its own for that address, repeated for 45 s. It does nothing behind a router that does not send a node's packets back to it, and keeps calling a dead peer whose address is first.

**Other bounded tables of the overlay.** None drops something that has no other source.

| table | what falls out among 10,000 nodes, or after a day |
| --- | --- |
| lost peers, 128 for a day | The oldest losses. Any one that answers merges a partition. |
| address book, 128 | The oldest names. Present sessions go last. |
| departed peers, 128 | On a bootstrap node, most. Each of a peer's other contacts is a witness too. |
| own addresses, 128; referrals, 8; silent contacts | They do not grow with the network, or are only hints. |

**Cost.** Of over 128 remembered addresses, the store's are now dialed only by the start's crawl.

**Tests.** `TestReachReturnsAtOnceAfterAllRestart`, `TestRelaysRelayAgainAfterAllRestart`.
