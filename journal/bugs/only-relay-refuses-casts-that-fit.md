# The only relay of members behind NAT refuses casts that fit

**Found by** the [second reader of loosened tests](../reviewed-tests.md), a model. **Open.**

It refuses 9% of them, since it accepts only what it could still send if its uplink fell. The test had been loosened to allow that. No new fix has been tried.

`TestTheOnlyRelayOfMembersBehindNATRefusesNothingThatItsUplinkCarries` is expected to fail.
