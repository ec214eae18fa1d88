# Blocks while machines fail, and the storm: runs on many machines

## The first question, written before the run

When a fifth of the nodes return, a producer's own save takes 0.86 s in place of 0.03, and the next block's p95 is 3 s. Who has the processors meanwhile: the returning nodes, those that serve them, the tunnels or the lab?
And how soon can these machines move a block's bytes at all? Our floor of 1.0 s is inferred. One machine has no tunnels, and its 300 nodes have half as many peers.
2,000 nodes on 25 machines of eight cores have the density of the full size, and answer both.

## The second question, written before the run

Do the pause of upkeep, the cheaper meetings and the cheaper votes gain on real machines what they gain in the simulator, and which part is the pause's? Again 2,000 nodes on 25 machines, in turn with `dfdd41a6`.
