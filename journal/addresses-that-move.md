# Routes, flows and names that move

Testers, who were models, found these with real processes in network namespaces. All figures are real, from single runs on a busy machine.

## A VPN comes up

Every session was pinned to the local address at which its handshake had ended, and so were the Hellos that would have replaced it. The old address stayed valid, so the kernel never refused it, and the node was cut off until a restart.

A pin is needed only where the peer chose the address. So a session that the node dialed has none, and a dial to a peer with a pinned session sends every second Hello without it.
No packet had the old source afterwards, and the slowest block took 0.10 s.

Not built: sending a silent session's Data from both addresses. It would move the sessions of a host with two addresses at any burst of loss.
The cost: a session that the peer opened still dies with its route, and is replaced by a dial. A bootstrap node under a new VPN had each block within 0.7 s.

## A gateway keeps a stale flow

A validator's retries kept alive the conntrack entry that led to its sentry's old pod.

| option | |
| --- | --- |
| Pause for longer than the entry lives | Linux keeps an answered flow for 120 s, and other gateways for longer. Every ordinary outage would last that long. Not built. |
| The sentry calls the validator | The stale entry holds its outside port, so it would come from another, which the validator drops. Not built. |
| Move the node's port | It would lose its other sessions and its forwarding. Not built. |
| A second port for that one address | Taken. The validator had each block within 5.9 s, where it had none after 90 s. |

The core only marks a Hello, and `udp.WithDetours` does the rest, so the simulator's bytes and timing are the same. The node's own port keeps calling until the other is answered, and wins whenever it is heard.
Each try takes a new port, since the last may have become stale too. A detour ends after four minutes, because peers pass on the port that they see. Behind a gateway with a limit of 120 s, a validator and an ordinary joiner each went back to their own port with no block over 0.12 s and no vote lost.
Behind one that remembers for longer than the detour, the node then loses that peer for some seconds.

## A name that hangs

A round of lookups waited up to 30 s for its slowest name, and the pause began afterwards: 66 s to join. A round now waits 2 s, and a slow lookup runs on: 11 s.
A late answer starts a round at once. If that round asked for all names again, two slow names would set each other off for good, so it asks only for those without an address.

## Reserved ranges

240.0.0.0/4 counted as public. One table in `session` now has the ranges that the internet does not route, and port mapping uses it too.
198.18.0.0/15 and the ranges for documentation stay public, because test networks use them as that. A cluster that numbers its pods from them still tells those addresses to public nodes.

With that alone, 1 run of 4 still had a pod that claimed to be reachable. Going by the code, other pods had called it before it met a public peer, and among 13 nodes no stranger was left to refute that.
A node now drops such proof at its first public peer.

## Kubernetes

A stand-in for the kubelet and the cluster's DNS ran the pod of `deploy/kubernetes.yaml` as three real processes, under its user, variables and `fsGroup`. All pods were stopped or killed, and came back at new addresses,
at each other's, or with one empty disk. Each time a block was then confirmed, and all had the same head.

| setting | until all were ready |
| --- | --- |
| The manifest, with DNS cached for 5 s | 6 s each time |
| The same, cached for 30 s | 37 s at new addresses, and otherwise 6 s |
| Without `publishNotReadyAddresses` | not within 75 s |
| Without `podManagementPolicy: Parallel` | not within 75 s |

`fsGroup` opens the key to the pod's group at each mount, which stopped the second start. The node now takes those rights away. It still refuses a key that everybody can read, since that one may have been read.
A Secret's file is root's and read-only, so there it accepts read access for the group.

## What users write

A script rewrote the network file, the config, `members`, `peers`, a key, a token, positions and a request's body in 148 ways. After the fixes none was misread.
What is still refused is not TOML or JSON, lacks a value or has a wrong one, and the message says which. A `peers` file without a checksum may now lack its last newline, so one that is cut inside a port is not noticed; the node's own files have the checksum.

A network's name is not normalized, since that would part running networks whose name is in another form. Messages spell it with escapes instead.
The tester's script wanted such a node to join or exit. Its copy also accepts, in the same 15 s, a note that names the Unicode form and spells the name. `977975b4` fails that too.
