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

A node counts how often it has seen a key become a producer after a seal that most trusted nodes had stated. Trusted nodes state that count, with a seal too. Any node keeps the count that most state, so it survives their replacement one by one.

A disputed seal ends if more trusted nodes state a later return than state a seal after that return. All others abstain. The node asks each until it has answered, since no sum shows that one is back.

| option | verdict |
| --- | --- |
| Most must state the return | Two of three replaced at once would keep the seal for good. |
| A flag in place of the count, and more witnesses than nodes that state a seal or are unheard | Built first. A tester (a model) broke it from both sides, since a flag has no order. One absence and one lost disk made a tie for good (`one-lost-disk-and-one-absence-keep-a-seal`), and a restored backup's return lifted a later seal (`old-return-lifts-a-second-seal`). |
| Nodes also keep a count that only one states | One hostile node could plant one on a key that was never sealed. |
| The return names the seal's ends | Not built. Nodes differ on those after a bare seal or a mended end. |
| The return is an agreed fact, and so in the sums | `dfdd41a6` would see a lasting difference, which delays its seals by minutes. |

The same tester found two more faults of the first version. An upgrade forgot a return that trusted nodes had seen under `dfdd41a6` (`upgraded-trusted-nodes-keep-a-seal`), so they now say that a key left under that release.
And each change of the voters made their answers too old to count (`frequent-changes-of-voters-keep-a-seal`). Now only a change of the retired keys does.
`TestSealEndsByOneWitnessAgainstAnEarlierSeal`, `TestSealOutlastsAnEarlierReturn` and `TestSealEndsThoughTheVotersKeepChanging` failed with that version. Of the upgrade, `TestDeparturesByNameGoToTheirWholeKeys` checks only the stored mark.

Nobody states the count of a key while it is a producer. So trusted nodes that get new disks in that time begin again at zero, and an older node never saw a count above its own (`trusted-nodes-replaced-while-listed-lose-the-count`, found by another tester).
A seal now keeps the count that most stated with it, and ends if most state a higher one. `TestSealEndsThoughTrustedNodesHaveLostTheCount` failed before.

One inference stays. A seal that most trusted nodes were never heard to state has no witnesses, as when one operator gave it by mistake. It [ends as before](bugs/old-list-seals-a-returned-key.md), if they hold a later block.

## Cost

A state uses six more bits of its flags, and the store keeps the counts. `dfdd41a6` ignores both. If most trusted nodes have run that release since the key left, their denial counts as a return, since they can say nothing else.
A node with a disputed seal asks an unheard trusted node every 5 s. The count ends at 31.

## What is left

If no listed node knows of the return, the seal stays (`TestAnOldListWithOtherTrustedNodesSealsNoReturnedKey`). No rule can mend that: take one run in which the key returned and signed a block, and one in which a thief signed it.
New trusted nodes hold the same block and give the same answers in both, and the sealed node has the same disk.

Likewise one witness among ignorant nodes may be a liar (`TestSealOutlastsALiarAmongNewTrustedNodes`). The honest run is far likelier, and loses confirmed blocks, so the node believes it. That needs the seal's entries to be gone, which the manual advises against.

For the same reason an honest node's earlier return can look later than a seal whose trusted nodes never saw it (`TestSealOutlastsAReturnThatNewTrustedNodesNeverSaw`). Left to try: state the counts of producers too, in a form that `dfdd41a6` does not take for a departure.
