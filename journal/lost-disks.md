# A new network, or a remnant?

**Problem.** Small fault seed 3576 broke promise 1. Of six nodes, a producer and a bootstrap node came back with empty
disks and heard only each other. They confirmed two blocks with one witness where three were due. A first node
with an empty disk had the same fault in a milder form: with no caller in 5 s it became ready without its network's blocks.

**Wrong guess.** We wrote that no protocol could help, since the two nodes' disks, settings and packets were those of a
new network of two, which promise 2 says must start. The packets and settings were. The disks were only because we had made them so:
`init` wrote a key and nothing else, so a new folder and a wiped one looked alike. Replicated logs have long
kept "format" apart from "recover" for this reason.

| option | a remnant | a new small network with absent keys | a small network that lost every disk |
| --- | --- | --- | --- |
| the crowd alone, as before | **confirms too early** | starts | starts |
| a least size in the network file | safe only if somebody sets it | starts | starts |
| count the listed keys | waits | **never confirms** | starts |
| a birth mark; without it, wait for beta nodes or one that remembers | waits | starts | **never starts** |
| **a birth mark; without it, also settle for hearing from all that the file names** | waits | starts | starts |

The table is reasoning. Only the first and last rows were built.

**What the first sketch missed,** each found by thinking through who may vouch, and now a case of
`TestARemnantThatLostItsDisksWaitsForTheRest` or of the mark's test:

- A joiner has a mark but knows nothing. Beside two wiped nodes it would get ready as a founder, and then vouch for them. So doubt spreads.
- A wiped node that stored the crowd that it saw in the remnant would be sure after a restart. So the crowd is stored only once it is trusted.
- Counting the named nodes lets a joiner stand in for one. They are matched by key.
- An operator who restores a key runs `init` or the node first, and then overwrites the key. So the mark names its key.
- A mark beside the store outlives `rm -r store`. So the first start moves it inside, which also spares deleting it.

The new message has no answer. A node in doubt sends an ordinary Survey with it, so a node of the first release can end the doubt.

**Result** (simulated). 3576 passes. Of small seeds 2,001 to 4,000 no other changed its verdict.

## Nodes that were never up together

Seed 5387 confirmed with two witnesses for three, with no doubt involved. Of three nodes one was down, the others
restarted, and a fourth joined. No table ever held three at once, which is what the crowd counted. It now counts distinct
nodes, whose keys are on disk while they are fewer than 8. [confirmation.md](confirmation.md) had turned that down because replacing
one node of two would stall them. It did so anyway whenever the dead contact was still in the table. A new key at the old address
counts as a replacement. Any other looks the same as a join while a node is down, and gets the safe answer: pending.

## What remains

If every producer, voter and bootstrap node is wiped and they reach nobody else, they start anew. That takes
a file that names beta nodes or fewer before it costs a witness. To wait instead would keep a network of two that lost both disks
down for ever. A copy of the folder from before the first start brings the mark back with it.
