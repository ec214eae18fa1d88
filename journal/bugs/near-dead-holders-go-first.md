# Dead holders that were near went ahead of live ones that were far

**Found by** the schedule 77300033f, and traced by a developer (a model).

**How it showed.** A node on 2 Mbit/s lacked 14 shreds when most of its peers died. It asked those in turn for over 5 s, while it heard two live holders several times a second.

**Causes.** A peer's cost was its round trip over its odds. But silence takes a timeout to show, however near the peer is, so near dead peers were the cheapest.
And the node sought other holders only when it had nobody left to ask, which at a slow link's pace never happens.

**Fix.** Once a Pull has met with silence, peers that have not been heard since it left cost a timeout more. After 500 ms with no shred, the node also seeks others.

**Tests.** `TestAStuckBlockIsAskedOfAPeerThatIsHeard` takes 0.7 and 0.9 s, from 4.8. The schedule is back in `TestSchedulesThatWereOnceLate`, and its block takes 8.8 s.

**A weaker attempt.** With the timeout added only after 500 ms of silence, the block still took 11.4 s.

**Cost.** Up to 72 Seeks for a live block whose holder dies.
