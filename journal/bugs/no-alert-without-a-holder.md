# No alert fired for a node that reached no holder of votes

**Found by** a model that compared the manual's notes with the shipped alerts.

**How it showed.** A node with the note `no_vote_holder` refuses casts, and no rule named that note.

**Cause.** `LarkcastUnhealthy` lists its notes, and the new one was left out.

**Fix.** The rule lists it. That costs nothing.

**Test.** "a node that is ready reaches no holder of votes", in `deploy/alerts_test.yml`.
