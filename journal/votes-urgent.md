# Urgent votes

**Problem.** A BFT round took 0.92 s, of which the block was 0.30 s. Each phase waited at a gatherer and at the last hop, and went by way of a
relay that could be anywhere in the world. With free riders the p95 was over 2 s, since a vote had one path. And 333 votes a second in bursts cost 148 sends,
because the tick had fallen to zero by the time of the next burst.

Figures are simulated, with 6 s of warm-up, 12 s and a drain of 3 s, on seed 1 unless stated. Sends are those of votes, for a node and second.

## The roofline

An earlier prototype computed 0.46 s for every voter sending straight to every other: the block, and two crossings of the world. Voters have no sessions with each other,
so a relay is needed. One that is *near the sender* adds 10 to 20 ms to a crossing, and one that is anywhere adds a second crossing.
With *V* voters among *N* nodes, two paths cost 2*N*/40 sends above the last hop and at most 2*V* on it, for each vote. That is 33 sends at 2,000 nodes with no batching at all.

## The design

That prototype hurried the push: a 10 ms wait, two paths, voters first. It reached 0.60 s at 1,000 nodes, and kept the detour.
The **express** leaves the push alone, and adds a way that promises nothing: voter, two near relays in each cell, the members that vote. It has no acks, retries or crews,
since the push is behind it. A relay pauses 2 ms for each send, which is all the batching that there is, and makes a neighbourhood full of voters fall back to about the tick.

Rank 0 marks an urgent vote. It is signed, so no relay can spend a key's limit on its ordinary votes, and the signed bytes keep their layout.

| | nodes | round: median, p95 | sends | block p95 |
| --- | --- | --- | --- | --- |
| `rounds`, seed 7, 9 s: without | 2,000 | 0.959, 1.047 | 19.6 | 0.435 |
| **with** | | **0.548, 0.617** | **34.6** | 0.436 |
| `rounds`: without | 1,000 | 0.918, 1.021 | 17.5 | 0.391 |
| **with** | | **0.506, 0.548** | **28.1** | 0.392 |
| `rounds-free-riders`: without | 300 | 0.924, 2.009 | 47.9 | 0.463 |
| **with** | | **0.538, 0.660** | 52.8 | 0.474 |
| **the same, seed 7** | 1,000 | **0.675, 0.870** | 55.2 | 0.635 |
| **the same, seed 8, 9 s** | 2,000 | **0.719, 0.824** | 68.0 | 0.662 |
| real processes, 10 voters, a host at 100%: before | 40 | 1.018, 1.090 | | 0.414 |
| **after**, one run each | | **0.622, 0.654** | | 0.429 |

In `hostile-third` with 40 validators of 200, on seeds 7 to 9, the block p95 was 0.711, 0.868 and 0.809 s without it, and 0.755, 0.838 and 0.776 s with it.
The round went from 1.08–1.14 s to 0.71–0.74 s.

Each part alone, at 500 nodes:

| | `rounds`: median | sends | with free riders: p95 |
| --- | --- | --- | --- |
| **as built** | **0.511** | **24.7** | **0.611** |
| one path | | | 0.693 |
| relays drawn as for the push, by the square of the distance | 0.523 | 25.3 | 0.618 |
| a pause of 0.5 ms | 0.505 | 25.5 | |

These runs also drew relays that had been seen to work 16 times as often. Without that the p95 was 0.613 s, so it went.

## Who decides

In `rounds` the validators' keys also cast the 500 other votes a second.

| urgent are | 500 nodes: round, sends | 1,000 nodes |
| --- | --- | --- |
| none | 0.891, 18 | 0.918, 18 |
| the votes of keys under 3 a second | 0.913, 20 | 0.900, 28 |
| [of keys under 8 a second](alternatives/votes-quiet-keys-are-urgent.patch) | 0.744, 49 | 0.568, 74 |
| **those that the caller flags** | **0.511, 25** | **0.506, 28** |

Quietness fails both ways. A quorum needs two thirds of the keys to count as quiet, and then their other votes are urgent too. In a large network nearly every key is quiet.

The default is narrower: a key that votes *in step with the blocks*, a few times and just after each. A chain with nothing but ballots then needs no flag, and gave the same figures with and without it.
A key that mixes ballots with other votes needs the flag: without it `rounds` takes 0.883 s.

| ballots only, 400 nodes, no flag | before: round, sends | after |
| --- | --- | --- |
| 100 validators | 0.578, 69 | 0.541, 46 |
| 240 validators | 0.612, 127 | 0.624, 51 |

## Bursts

The rate that sets the tick now falls over 8 s. That alone took `vote-bursts` at 300 nodes from 148 sends to 12, and its vote p95 from 0.39 to 0.46 s.
With the default urgency it is 14 at 1,000 nodes, on seed 7.

## Limits

- One key at its limit of 20 a second can add about 5 sends, by the formula above. Forty such keys turn the express off for all, and leave the push.
- A peer that subscribes for nothing adds 2 ms to its neighbourhood's relays.
- With no tick there is no express, so a small chain has one path, as before.
- We hoped to shorten the package. This and the [spot checks](votes-spot-checks.md) added about 500 lines.

## A fair express, and a better default

The first of those limits is gone. A voter now goes by the *fair rate*: the network's, with no key counted for much more than its own. The census had the counts already.
With a third of 400 nodes flagging 2,000 votes a second between them, the validators' round took 0.561 s, against 0.535 s without them. A loud key still costs its 5 sends while the budget lasts.

A key that casts other votes too is now known by how soon it votes after each block: sooner than its own rate explains, five times in a row.

| option | why, or why not |
| --- | --- |
| every key's votes just after a block | Not built. A chain without rounds would pay, and during its blocks. |
| telling ballots by their size | Not built. Other votes can be as large, and are in `rounds`. |
| **those votes, of keys that answer blocks** | Without the flag `rounds` at 400 nodes took 0.548 s, for 51 sends where the flag needs 24. |

That run counted 1 s after each block. It is now 0.5 s, which gave 0.571 s and 36 sends on another seed. A key that flags is not guessed about.
`vote-bursts` at 300 nodes went from 13.5 sends to 22.4. A validator that needs 0.2 s for a block and casts over one other vote a second still needs the flag.
