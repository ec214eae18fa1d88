# Busy processors did not hold a producer back

**Found by** an independent tester (a model).

**How it showed.** Six of seven nodes shared one processor, on fast links. All 268 blocks that the rate admitted in 8 s were accepted.
About 90% of the arrivals took over 10 s, and up to 31 s.

**Cause.** A node reported a queue only while earlier blocks filled a quarter of its link. One that is short of processors never gets there.

**Fix.** The answer to a producer's poll also counts how long live blocks have waited behind each other for the node itself (`Fetcher.Unfinished`).
Answers to other audits do not, since a delay there excuses the delegates.

**Tests.** `TestBusyProcessorsReachTheCallerThoughTheLinksAreIdle`, in which the producers fell behind and turned unready, and `TestAnAuditDoesNotHideTheQueueThatAPollFound`.
The tester's case passed five times of five: 32 to 74 blocks were accepted, and the slowest took 2.8 to 7.3 s.

**Failed attempt.** With the new delay alone, the slowest took 8 to 13 s. The producer's log showed each peer's delay flicker between 4 s and 0.4 s,
because the answers to audits overwrote those to polls.

**Cost.** Where links are the limit, the simulated surge takes 3.65 s and the overload fills 84% of a link. [Before](../publish-window.md), those were 3.4 to 4.2 s and 80 to 82%.

**Left.** The window has no limit until most nodes have answered, which takes most of a second. What is accepted in that time must fit the network's next 10 s.
