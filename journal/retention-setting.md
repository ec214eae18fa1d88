# Retention as a setting

A chain whose nodes were away for over an hour had to build Larkcast with another constant.

## Whose setting

A node reads its peers' ages and bases against its own window. It doubts an age of over two windows, and it takes a peer that lacks a block
inside the window for one that is behind. A producer tells by its own window whether a block can still be confirmed.

| option | outcome |
| --- | --- |
| Each node's own | Not built. A node with a longer window would be promised history that nobody keeps. One node can already keep more, with a named consumer. |
| Each node's own, and told to its peers | Not built. It changes the wire, and adds a claim that a peer can lie about. |
| In the network file | Chosen. Earlier releases refuse the key, so none runs with a window that it does not keep. |

Files change node by node, so windows still differ for a while. `TestNodesWithDifferentWindowsKeepTheShorter` has five peers, of which none to all have a window ten times as long,
and a reader with either window that was away for five short ones. In all 12 cases it got ready, and had every block of the short window. One peer with the long window
was enough for its stream to have no gap. With none it got a gap, and went on in order. That test has no hostile peers or partitions.

A reload refuses a changed value. The store takes its window when it opens, and a slip in a file that is read every few seconds should not drop a day of blocks.

## The limits

An hour is promised, so less is an error. Several waits of five and ten minutes also assume that the window is much longer than they are.
A day is a choice and no measured limit: the index is in memory, and a removed key's accomplice can add blocks for one window.

The grace stays at 30 minutes. Streams wait for up to half of it at a doubtful fork, and that should not grow to hours.

Four constants had the hour built in, and now follow the setting: the rate allowance for catch-up with the horizon for numbers, the memory of removed producers,
the memory of publish requests, and the memory of polls. With the allowance left at two hours, new nodes did not catch up on a day of blocks that one peer held.
The first version of that test missed it: it gave the blocks to most peers, which exempts them from the rate.
