# The last answer of a cut-off peer kept a node ready a second too long

**Found by** the random schedule `501101230f`, the one wrong answer among 7,500. A model traced and fixed it.

**How it showed.** Among three nodes, one on a downlink of 2 Mbit/s lacked a block. One peer had long held it. The other, which had only just fetched it, was cut off at 33.0 s.
The node had to be unready by 36.8 s, and was at 37.8 s.

**Cause.** A late peer [keeps its say](../clean-stops-and-late-peers.md), so one of two was not most. That was meant to last for the 3 s in which an answer is fresh.
But freshness was looked at only after all four tries of a Digest, which take 2.4 s on such a link. It was still fresh then, got four more, and so kept its say for 5.1 s.

| option | result |
| --- | --- |
| Find the peer silent sooner. | Not built. Starts and the search for lost blocks go by silence too, and would give a lossy peer fewer tries. |
| Its say against a lag ends once its answer is stale and it has missed a whole Digest (kept). | The seed passes. Only the test for being behind changes, and only towards being unready. |

**What is left.** The checker gives such a peer 2 s, and the node 3 s. So a peer that is cut off in the last 3 s before a block is due could still cost up to a second. No schedule has shown that.

**Test.** `TestACutOffPeerDoesNotKeepANodeReady`.

`TestAPeerThatIsCutOffJustBeforeABlockIsDueHidesNoLag` shows what is left, and is expected to fail. It wants the node unready 2.1 s after the cut. `TestOneHolderOfTwoPeersMakesNoNodeUnreadyWhenTheOthersAnswerIsLate` wants it ready through a cut of 2 s, after which the next answer can take another second. The node hears the same in both until then.
