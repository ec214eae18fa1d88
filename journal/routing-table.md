# The routing table

## The problem

A broadcast needs two things that Kademlia's "k contacts a bucket" does not give: a contact in every sixteenth
of a subtree, and a neighbourhood whose members all know each other and agree on its size. A quarter of the
members are behind NAT and cannot be dialed.

All figures here are simulated. *Faultless* means that an all-knowing audit finds every depth right, no member
missing, no cell without a contact, no dead contact and no node behind NAT that claims to be reachable.

## Choices

**The table is a function of the open sessions.** One routine derives it; everything else only opens and closes
sessions. Sessions that other nodes opened are replacements at no cost.

**Depth by counting sessions.** To know that its parent subtree has over 48 nodes, a node could add up its
neighbours' claims, or keep sessions with the whole sibling. We built only the second: it is what nodes behind
NAT must do anyway, and no claim can move the depth. It costs the sibling's size less 12 in extra sessions.

**A fixed lottery ticket for each pair.** A candidate's score is its weight times a random factor that depends
only on the two nodes. The best 12 are a weighted sample, and meeting the same candidates again changes nothing,
so the table settles. In a 240-node network a node of 1,000, 100 or 20 Mbit/s was in the cells of 80, 25 or 10 tables,
and the median table did not change in 50 idle seconds.

**Digests, announcements and lost peers.** Each was taken out in turn from a 200-node network with 1% loss
and 28% behind NAT, one seed. The time is until all tables are faultless; a newcomer's includes its own joining.

| | all join in 0.4 s | a newcomer, median and worst of 9 | a 60 s partition ends, bootstrap nodes dead |
| --- | --- | --- | --- |
| as built | 4.5 s | 2.25 s, 3 s | 2 s |
| no ping to members behind NAT when the digest changes | 4.25 s | 8.5 s, 14.75 s | 3 s |
| no digests, only the periodic lookup | 20 s | 118 s, over 130 s | 3 s |
| evicted peers are not dialed again | 4.5 s | 2.25 s, 3 s | not in 130 s |

Each variant is the removal of one call: `announce`, `compareDigest`, and `lose` in `evict`.

**Evict only with a witness.** A missed ping counts towards eviction only if some other peer answered
meanwhile. A node cut off for three minutes kept its whole table.

## NAT detection took five tries

Taking a stranger's call as proof is right until nodes restart, because the NAT remembers what the node does not. The test
restarts a tenth of 100 nodes with empty disks, soon after they joined.

1. One stranger's knock as proof. Knockers that had restarted too wrongly thought themselves strangers.
2. Prefer knockers with old sessions. The node that picks them may have restarted as well.
3. A majority of knocks. Acquaintances' knocks made the majority. And a node behind NAT that has knocked for
   another has opened a hole that the other knows nothing of, so such nodes now vouch only where they must.
4. Take stray data as a sign of a restart. Three seeds in 15 still failed: the node often replaced its old
   sessions before any stray data came.
5. Peers that replace an earlier run's session say so, and say whether that run was reachable. No failure since, in
   15 seeds. It cannot help when everybody restarts at once with empty disks.

We had also accepted that a node in a tiny network might stay unproven, since it works as if behind NAT. The
random fault schedules showed the cost: two such nodes never met, and were alone once the bootstrap nodes died.
Hence Undecided. Its first version spread: undecided nodes behind NAT dialed each other, punched holes, and
left nobody to show that they were behind NAT. One clearly failed check now ends it for good.

## Other faults that tests found

- A Pong to an earlier ping prompted a new ping, whose Pong was again one behind, for ever.
- A restart left the digest unchanged, so members behind NAT reopened their paths only at the next keepalive.
  The digest now includes the run.
- A list of members that lost one of its two datagrams was taken as whole.
- Cells were divided by the median depth of all sessions, but only table contacts are told of a new depth.
- A profile of 10,000 simulated nodes put a quarter of all CPU in ranking contacts. Cells are now ranked only
  when they change, and an answer weighs at most 64 sessions. We did not measure the gain by itself.

## Not solved

Two nodes that have never met cannot be introduced while every node that knows both is unheard. Two of the
random fault schedules that we looked at are of that kind: a one-way partition from the moment of joining.
