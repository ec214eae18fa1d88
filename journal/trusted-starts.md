# Trusted nodes in starts, bases and searches

Made by models. Figures are from the chain's harness in virtual time, unless they say "real".

## Problem

After an outage of 16 real nodes, the four validators came back and none could vote: each needed most of the nodes that it remembered, followers included.
And a party that has all of a node's contacts decided everything that a start takes on peers' word. On 14 real processes without a list, with eight liars:

| the party | without a list | with five trusted nodes, one of them the party's |
| --- | --- | --- |
| names nothing | ready with 0 of 20 blocks | ready with 20, after 6.5 s |
| says that history begins at 18 | ready with 3, and the stream begins at 18 | 20, after 7.4 s |
| calls every block an hour old | 20; the harm is that it tells joiners to skip them | 20, after 6.6 s |
| sends no bodies | not ready in 40 s | 20, after 7.4 s |
| claims 1,000 more, and lists nothing | not ready in 40 s | 20, after 3.8 s |

That is one run each. The honest trusted nodes were out of reach for the first 2 s, and without the list for good. A validator behind the victim was ready with all 20 in each case, after 3.5 to 7.8 s.
A stream that asked for the blocks below a false base got a gap without the list, and all 20 with it, behind a sentry too.
With all five killed, the node got the next block, and restarted in 6.4 s. The liar was the product with one function in front of its sealing. `trustedeclipse_test.go` has the same lies.

## Design: a row like any other

A start already waits for what each chosen peer names, and spares, ends and does not renew claims. A second mechanism for trusted nodes would have had to repeat all of that.
So a trusted node gets an ordinary row, and the quorum is one function, `MostListed`. The work was to find where a crowd can take that row's turn.

| the crowd | defence | without it |
| --- | --- | --- |
| answers first, so a base moves before a trusted node is heard | a base waits for them, 5 s at most | the node skips to block 11 of 12 |
| outvotes a trusted node whose own base is higher than this node's | the lowest trusted base counts, for 10 s each | blocks 5 to 10 are skipped |
| names nothing, and so outvotes the trusted nodes as peers that never saw the expired blocks | if two trusted nodes call a block expired, only trusted nodes vote | a new stream begins with a gap |
| gives an age, and seconds it | the two kept nodes list the block too | joiners are told to skip all 12 |
| holds both slots for Lists, with a header each 0.6 s | a trusted claim gets a List each second | not ready in 30 s |
| claims fast uplinks, takes every request and sends nothing | a starved fetch asks the trusted holders in turn | not ready in 60 s |
| reports two producers that nobody lists | most listed nodes overrule it | never ready |

The last column was measured by taking each defence out again. Three first tests passed without their defence, since the party in them was too clumsy. It had to inflate its round trips, claim uplinks and answer first.

## Behind sentries

| option | verdict |
| --- | --- |
| The sentry asks the trusted nodes, and says "ready" only afterwards. | Not enough. With two sentries, the hostile one says it at once. And an unready sentry would keep a validator from a quorum that exists. |
| Relayed rows in the table. | No. A dozen places send to a row's peer or count its say. |
| **Relayed rows beside the table.** The query is a Digest and the payload its Heads. | Taken. It reuses the splitting for many producers, and the test of what is lacking. Such a row can only make the node wait. |

Searches do not use the signed word. The sentry makes them, and asks the trusted nodes itself. A hostile sentry would drop the word, and an honest one has nothing to gain from it.

**Left.** The validator waits 5 s for progress on a block. A sentry that itself needs longer for one block can so let it get ready without that.

## Wrong guesses

**Waiting for the kept sessions before saving an old block.** With all five down a start then took 10.3 s in place of 5: the quorum forms only once blocks are saved, and the wait for the others begins only then.
Now such a block is saved at once, and its age beyond a minute counts as downtime, which expires nothing. A base has no such way out, so a joiner still pays both waits while a trusted node is down.

**"A false claim ends after 5 s."** It did not on a busy chain. One peer claimed 1,000 blocks more and answered no List. Every new block that the node pulled had a number under that head, so it counted as service.
The start ended only when the chain stopped, after 64 s. Any peer could do that, trusted or not. From 2 s after the wait, a head now counts only as far as a signed header or most peers bear it out.

**Preferring trusted holders in every fetch** was not built: five nodes would serve the catch-up of 10,000.

## Backlogs

A start spares a long backlog that cannot have been confirmed. Where confirmations need two listed nodes, it would be natural to spare one that at most one of them may have had.
But the hostile one can sign a receipt and then deny the block. So it takes none. In exchange, a hostile listed node that is also a hostile key's accomplice can prolong a start as any accomplice does today.
