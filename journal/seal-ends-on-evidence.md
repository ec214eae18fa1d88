# A seal ends on evidence of the key's return

## The problem

A seal outlasts its entries until the key is a producer again. A node that [missed that list](bugs/missed-return-keeps-a-seal.md) has to hear of it from the trusted nodes.
It inferred the return from their saying "left, and not sealed". But a trusted node says just that if it is new, was away or has lost its disk. Testers (models) broke each rule about whose denial counts, from one side or the other.

| whose denial counts | what went wrong |
| --- | --- |
| Anybody's | Added trusted nodes let a thief's block in. |
| That of a node which was listed beside the seal | One lost disk and one absence let it in. One replacement and one outage kept confirmed blocks out. |
| That of a node which was heard to state the seal (not built) | It keeps as much out, and the only trusted node's lost disk still lets the block in. |

## The choice

A node that sees a sealed key become a producer stores that, until the next seal. Trusted nodes state it. Any node that hears most of them do so stores it too, so the knowledge survives their replacement one by one.

A disputed seal ends if more trusted nodes state the return than state the seal or are unheard. Those that know nothing abstain. The node asks each until it has answered, since no sum shows that one is back.

| option | verdict |
| --- | --- |
| Most must state the return | Two of three replaced at once would keep the seal for good. |
| One witness is enough | One hostile node, or one that missed a second seal, would beat another that knows the seal. |
| Nodes also store a return that only a plurality states | One hostile node could plant one on a key that was never sealed. |
| The return names the seal's ends | Not built. Nodes differ on those after a bare seal or a mended end. |
| The return is an agreed fact, and so in the sums | `dfdd41a6` would see a lasting difference, which delays its seals by minutes. |

One inference stays. A seal that most trusted nodes were never heard to state has no witnesses, as when one operator gave it by mistake. It [ends as before](bugs/old-list-seals-a-returned-key.md), if they hold a later block.

## Cost

A state has one more flag, and the store a list of returned keys. `dfdd41a6` ignores both. A trusted node that goes back to it forgets the returns, and learns them again from the others.
As long as it runs that release, its denial counts as a return, since it can say nothing else. A node with a disputed seal asks an unheard trusted node every 5 s.

## What is left

If no listed node knows of the return, the seal stays (`TestAnOldListWithOtherTrustedNodesSealsNoReturnedKey`). No rule can mend that: take one run in which the key returned and signed a block, and one in which a thief signed it.
New trusted nodes hold the same block and give the same answers in both, and the sealed node has the same disk. Likewise one witness beside one ignorant node and one that is down may be a liar, so the node waits for the third.
