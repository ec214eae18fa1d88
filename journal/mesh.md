# Services on a mesh

## The problem

The core's top passed messages on by a closed switch, and called the chain three times for every message, votes included.
The votes imported the chain for three constants. Each part kept maps of state for each peer, 26 in all, and a list of
`delete` calls to match. Congestion control, streams and topics would each have added to the switch and the lists.

## How a service joins

| option | verdict |
| --- | --- |
| An interface with `Handle`, `Closed` and `Flush`. | The first plan. The chain needs three more calls: that the node has resumed, that the table has changed, and that a peer was heard at all, since a start asks every caller. Every other service would carry four empty methods. |
| Optional interfaces, found by type assertion. | Not built. A misspelt method would be skipped in silence. |
| A struct of functions, of which any may be nil. | Chosen. It also lets the core wrap one service for another: blocks tell votes to give way in one function of `core.go`, and neither package knows the other. |

## Where state for a peer lives

| option | verdict |
| --- | --- |
| Numbered slots that the mesh hands out. | Not built. Every part that has such state would need the mesh passed down to it, in tests too. |
| A map in each service, which the mesh clears. | Not built. A write after the close leaks for good, which the chain's budgets had a branch to prevent. |
| A short list on the peer, keyed by the slot's address. | Chosen. The zero value works, and a late write is freed with the peer. |

Maps that are walked or bounded stay maps, such as the pull's budget, which fades every account each second.

## Check

Moving the folders, and then adding the mesh, left the simulator's JSON the same byte for byte: `hostile-third`, `outages`,
`interrupted`, `quick-restarts`, and `vote-storm` on slowed processors, at 40 to 60 nodes with one seed each.
