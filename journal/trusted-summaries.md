# Summaries in place of polls

Made by a model.

## The problem

Among 10,000 real nodes a trusted node took 0.3 of a core for its 4,000 idle callers. After a restart of all nodes it got 0.12.
`bench/trusted` shows the same on one machine: 270 ms a second on `dfdd41a6`, of which 35 are the node's own.
Each caller sent a Digest every 3 s, a poll of votes every 2 s and a question about keys every 5 s, whose answer was signed.
