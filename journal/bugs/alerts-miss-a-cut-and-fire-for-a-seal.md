# No alert told of a cut or a stopped chain, and a correct seal kept one firing

**Found by** a tester, a model, who ran 19 nodes as a chain's engineer would. Another, reading the manual, listed the notes that had no alert.

## How it showed

Six nodes were cut off for 61 s, with no note and no pending alert. Three of five trusted nodes were out of reach, with no note. Nothing watched for a chain without blocks, or for the notes that stand for a skipped block.
After a correct seal, the thief's blocks raised `block_excluded`, and `LarkcastUnhealthy` fired on up to 11 nodes with no way to end it.

## Cause

The core knew that it was in a minority, and the status did not ask. `trusted_unreachable` needed every listed node to fail. One note stood both for a block that the operator had shut out, and for one that might be lost.

## Fix

The note `minority` shows the core's own judgement, so nodes that stop cleanly do not raise it. `trusted_unreachable` comes once most listed nodes have failed.
A failed node whose place another had taken was never dialed again, so that note could have lasted for good. While most have failed, each is now dialed once a minute.

`excluded_keys` counts the keys with `block_excluded`, but for those that a standing seal ends at a named block. The alert goes by that, and the note keeps its code and its hash for the operator.
`LarkcastCutOff`, `LarkcastNoNewBlocks`, `LarkcastSkipsBlocks` and `LarkcastPostsLost` are new.

## Test

`TestNotes_TheSmallSideOfAPartitionSaysSo`, `TestNotes_MostTrustedNodesAreMissedUntilTheyReturn`, `TestStatus_OnlyASealAtAnEndExplainsExcludedBlocks`, `TestTrusted_MostAreNotMissedOnceAllAreBack`, and two cases of `deploy/alerts_test.yml`. The Go tests failed without the fix.
`TestANetworkGoesOnWithoutItsTrustedNodesAndSaysSo` now needs three of five back before the note goes, where it needed two.

Real: Debian's Prometheus scraped six networks of 38 processes on loopback every 15 s, twice for eight minutes. The cut is SIGSTOP.

| network | what fired, and after how long |
| --- | --- |
| Calm, with three trusted nodes | nothing |
| A seal in every file, and a thief who goes on | nothing, with `block_excluded` on all four |
| A seal on the trusted nodes alone | nothing |
| A key that is retired too early | `LarkcastSkipsBlocks` on all four, 80 s |
| Six of ten nodes are stopped, with the producer and three of five trusted nodes | `LarkcastCutOff` on the other four, 65 s; `LarkcastNoNewBlocks`, 185 s. Both ended within 30 s of the heal. |
| A post with no subscriber; a position of another network; a damaged `bans` | `LarkcastPostsLost`, 60 s; `LarkcastSkipsBlocks`, 90 s; `LarkcastUnhealthy`, 275 s |

The other codes in those rules were not raised there.

## Cost

A seal at a wrong, earlier end raises no alert: the node cannot tell it from a right one. The note still names the block.
A node whose two kept trusted nodes answer does not dial the others, and so may not know that most are down.
A chain that pauses for over two minutes needs a wider range in `LarkcastNoNewBlocks`.
