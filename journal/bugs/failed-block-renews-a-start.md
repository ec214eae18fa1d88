# A start waited twice for a block that nobody served

**Found by** the random schedule 2162. A developer (a model) traced it.

**How it showed.** A joiner that lacked nothing in reach was ready 3.2 s late.

**Cause.** Only a corrupt node had block 5. The block had its own 5 s from its header, 3.1 s into the start. Its fetch failed, and it was dropped.
The honest peers hold later blocks, so they seem to hold that one too, and their failures had been forgiven for serving others. At 15.2 s its header came again, and it got a fresh 5 s.
The [earlier reading](../seeds-that-moved.md#what-moved), that the corrupt holder's answers renewed the wait, was wrong: a log of the watchdog shows none of them counted.

**Fix.** A block gets one such window until the wait is renewed: by service, by a quorum, or by a first answer that names something. So a holder that is met later still has its 5 s.
The node is ready after 17.1 s, not 20.9. The other starts of that run end as before.

**Tests.** `TestABlockThatIsNamedAgainGetsNoSecondWindowUntilSomethingIsServed` and `TestAStartThatOnceWaitedTwiceForOneBlock`. The seed is no longer a close call.

**Not fixed.** 2028 passes with and without this, and stays a close call. [Its wait](late-claims-renew-a-start.md#other-options-and-wrong-guesses) is for a holder that may be honest.
