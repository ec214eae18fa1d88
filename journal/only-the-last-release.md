# Only the last release is a peer

A release shares a network with the one before it. With `dfdd41a6` released, `wire.Oldest` became its abilities, and the handshake refuses `977975b4`.
Each check for an ability of `dfdd41a6` was then dead, and went with its tests: about 190 lines of the product.

| deleted | it served a peer that |
| --- | --- |
| Filters on every choice of a delegate, first hop and witness, and a second sum in each slot | read no large votes |
| Holding all votes beside such a contact | knew no groups |
| A hole in the head for a passed block, and fetching bodies on its behalf | knew no passed blocks |
| A pool of connections, one for each topic | shared no connection |
| A Receipt of 0 before each Subscribe | gave no receipts |
| The notes on peers that cannot read wide blocks or large votes | was allowed a session at all |
| In the CometBFT module, marking and withholding entries that are offered again | took no stamps |

Two tests of streams had used an unshared peer to make many handshakes. One now ends the shared connection again and again instead. The other has 16 topics beside the most ordinary services.

## What stayed, and why

| kept | why |
| --- | --- |
| `endings_evicted.go` | Today's nodes open folders in which an earlier release evicted blocks, and show that hole for up to a retention. Without it their peers would not ask again, and a stream would wait for good. |
| The folder's file `lock`, and the guard's `.lock` | They concern no peer. They keep an older program off a folder or a record that is in use, where it could sign a number twice. The released manual names both. |
| The plain print in a log's state | `dfdd41a6` hashes it into its sums too. |
| Asking a signer for version 2 after it refuses 3 | An outside signer may parse headers, whatever the node's release. |
| Receipts without an echo | `dfdd41a6` sends those. |

## The clients' record

It had excused nodes of `977975b4` from a dozen rules, and kept trusted nodes, groups and large votes back until the upgrade was over. All of that is gone: a node of `dfdd41a6` is held to every rule, and the run pins and unpins the header's version.
Four such upgrades passed, two of them with `-trusted -firewalls`.

CI's three runs now have applications. Of 12 on a crowded machine, 10 passed. The other two, and four earlier upgrades, ran while 36 nodes shared three cores. They failed with `late_wrong`, since the reader itself was seconds behind, and three of the upgrades also lost votes.
