# A thief could relabel a rejected block after the seal

**Found by** a tester (a model), on real nodes, while it tried to break a fix. `dfdd41a6` does not have it.

## How it showed

Judges had rejected block 3 for its label, and the key was sealed at block 5. The thief signed block 3's bytes with another label. Its publish got 200, and four running nodes delivered it as a sibling.

## Cause

No hash covers a label, and nothing shows when a header was signed. A sealed history must take the owner's correction of a label, or a confirmed block stays rejected for good. The thief's looks the same.

## Fix

The owner's correction has spread before the seal, and the thief's cannot. So a node takes another label for a sealed key's rejected body only once its witnesses list that header:
two trusted nodes, or most contacts if it reaches fewer, or one sentry. They are the same that attest an expired fork. When any peer lists such a header, the node asks them.

| option | verdict |
| --- | --- |
| Most trusted nodes | A confirmed correction may be on only two. |
| As many contacts as confirm a block | A thief with two more nodes has those, and each node that believes them adds one. |
| The header's age, against the time of the seal | The thief gives the age. |
| Count a witness that has pruned the number as a yes | A thief would only have to wait for that. |

The first version went by trusted nodes as soon as it reached one, and then waited for a second. A tester (a model) showed that confirmed corrections never came while two of three were down (`one-trusted-node-keeps-a-corrected-label-out`).
Whoever can keep one away can keep both away, so contacts now decide then. The same holds for expired forks, which gave no gap while just one was in reach.

## Test

`TestAThiefCannotRelabelARejectedBlockAfterTheSeal` failed before. `TestOtherLabelOfARejectedBlockIsFound` holds the other side. The acceptance scripts of both pass.

## Cost

Without trusted nodes, a correction that only a minority holds at the seal no longer spreads, as in `dfdd41a6` (`TestOtherLabelThatOnlyAMinorityHoldsSpreadsAfterTheSeal`, expected to fail).
Nothing that a node can check tells those holders from a thief's nodes. Below a node's base one peer is still enough, since only an archive has those blocks.
A correction under a seal comes up to a second later, or 30 s while a thief offers labels. A thief can cause one List to each witness in 30 s. No format changes.
