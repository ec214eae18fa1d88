# Two bodies with one Ref could end a node

**Found by** a developer (a model), by reading. It was shown in unit tests, and not on processes: a listed producer needs about 2^32 hashes to make the pair.

**Cause.** A stripe's number was checked against one header, and then indexed whatever had that header's Ref. That can be a smaller body, such as a hint.
It happened in the answer to a Pull, in a new flight's first proof, and in the record of a poll.

**Fix.** `Assembly.Serves` has nothing beyond its last stripe. A flight begins only on an assembly with the same long Ref. A poll counts only for its own layout.

**Tests.** `TestAPullBeyondAnotherBodyWithTheSameRefIsRefused` and `TestAPushIsDeclinedWhileAnotherBodyHasItsRef`. The poll has none.

**Cost.** One hash of a header for each block.

## The search that found it

The votes, the mesh and the pull were searched for the two mistakes behind the panics of sentries and relays.

- **Work that outlives its state:** none found. All of `fetch` and `serve` was read. In `votes` and `mesh`, the closures that are given to timers, jobs and the uplink were, with most
  of what they call. Each looks its state up again, or its timer is stopped where the state is removed. Periodic timers that capture nothing were not followed.
- **A peer's number as an index:** the above. In the votes and the mesh, a search for fields of messages in indexes, shifts and sizes led to depths, limits, trains, tallies and
  census pages. Each is bounded first. A number that is copied before its use would escape that search, and is left to the packages' fuzz tests.
