# Peers, sites and records: runs that look the same

Each section names two runs that need different answers, and give the node the same evidence. A model wrote them, and a second reader has yet to check them.

## Ended by trusted nodes, and open without a list

| test that is expected to fail | with a list, this passes |
| --- | --- |
| `MostContactsCannotConfirmABlockThatTheyWithhold` | `MostContactsCannotConfirmABlockThatTheyWithholdFromTrustedNodes`, `ContactsAndOneTrustedNodeCannotConfirmABlockThatTheyWithhold` |
| `ARelayThatTheOperatorNamedCannotInventReceipts` | `NoRelayCanInventTheReceiptsOfTrustedNodes` |
| `EveryReplacementOfAKeyAtSixteenSitesIsHandedOver` | `EveryReplacementOfAKeyAtSixteenSitesIsHandedOverWhereTrustedNodesAreListed` |

**Receipts.** In one run a producer's contacts, or the nodes beyond its sentry, are three operators' machines. In the other one party runs the same program under three keys, and serves the block to nobody.
The producer gets the same bytes at the same times, since what is withheld is withheld from others. The first run must confirm, so the second does.
Only a key that the producer was given beforehand tells them apart, and that is the list. With it a sentry can still invent the third receipt, but two real copies exist.

**Sixteen sites.** A site is a node behind a sentry, cut off from all else. In one run it is the only place where the key signs, and the rest of the network is down. In the other, fifteen more such sites run.
The site hears the same in both. The first must be allowed its replacements, or an operator could not get past a block that its application rejects. So each site of the second is, and enough sites pass any cap.
Allowing fewer only raises the number of sites, and [a higher cap was measured](bugs/versions-beyond-48-are-omitted.md) and stalls streams.
With a list the sites share the further versions by the listed nodes that they reach. Each may still sign one first replacement, so it then takes about 190 sites.

## Not ended by trusted nodes

**Handshakes of a service.** `HundredsOfOriginsLeaveAHandshakeForAnother`. In one run 256 subnets each have an honest caller on a slow link, in the middle of its handshake. In the other one party has them, and will never finish.
The service has had the same packets. In the first run a newcomer must not end another's handshake, or under load none would finish, and memory bounds the places. So it is refused in the second too.
More places or a shorter timeout would move the number of subnets, and 128 that finish their handshakes [hold all connections](bugs/sixteen-subnets-shut-a-service.md) anyway.
The newcomer is a stranger whom no list names. It gets an error, so nothing is lost or wrong.

**Two nodes that are parted from thousands.** `TwoNodesThatArePartedFromALargeNetworkFindEachOther`. In one run the node's side of the partition has one other node, whose address it has never had. In the other it has a different one, or none.
The node hears nothing in any of them, and would have to dial a different address in each. Only [calling all 10,000](bugs/punchable-nodes-are-never-called.md) serves every run.
The listed nodes are on the far side. If the two belong together, `--trust` gives one the other's address: `TwoNodesThatArePartedFromALargeNetworkStayInTouchIfOneTrustsTheOther`.

**A lost version that no header names.** `ALostVersionThatNoHeaderNamesIsALostBlock`. A producer on an empty disk finds its block 4 and a standby's 1 to 3. Its own 2 and 3 are lost, and replaced.
In one run they descended from the block 1 that is held, and in the other from a lost one. [The runs differ](bugs/predecessors-below-two-lost-versions.md) only in a hash over bodies that nobody has. The first must confirm.
The lost blocks were signed while the producer was cut off, so no trusted node has seen them either. None of them was confirmed.

**A guard's rolled-back record.** `AGuardThatOpensARolledBackRecordSignsNoNumberAgain`. A machine is copied after block 1. In one run it stops there. In the other it signs block 2, and is restored from the copy.
[The guard then has the same bytes](bugs/guard-record-rolled-back.md), and is asked for the same header. It must sign in the first run.
A guard talks to nobody, so no list reaches it. Its node does ask the trusted nodes before it numbers a block, which helps only if block 2 has left the machine.
