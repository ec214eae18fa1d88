# Summaries in place of polls

Made by a model. "Real" figures are from `bench/trusted`: one real trusted node on a core of its own, without AVX-512, on a machine whose other cores were busy.
Its 4,000 callers are scripted sessions. Their rates are those that whole nodes show in the simulator.

## The problem

Among 10,000 real nodes a trusted node took 0.3 of a core for its 4,000 idle callers, and after a restart of all nodes it got 0.12. The benchmark gives 0.22 to 0.28 on `dfdd41a6`.

| an idle caller, each second (simulated) | `dfdd41a6`'s way | now |
| --- | --- | --- |
| Digests | 0.33 | under 0.01 |
| polls of votes | 0.51 | about 0.01 |
| questions about keys, each with a signature | 0.20 | 0 |
| requests for summaries, and keepalives | 0 | 0.03 |
| datagrams to it | 1.04 | 0.39 |

A block adds nothing for a caller, unless it is still on its way when the two compare. Nearly every answer said that nothing differed.

| `dfdd41a6`'s profile (real) | share |
| --- | --- |
| the kernel's sending | 18% |
| waking and reading | 18% |
| handling polls of votes | 14% |
| the scheduler and sealing | about 10% |
| signatures | 7% |

So no single part was worth removing, and the datagrams had to go.

## The roofline

Votes have a window of 5 s, and one of a node's two trusted nodes may be hostile. So each must tell it something about every 3 s: 1,430 datagrams a second.
One costs 13 µs in the kernel, on loopback with its delivery, and 7 µs in the node. That is 29 ms a second, beside the node's own 31 to 41.

## Options

| option | datagrams in and out, for a caller and second | verdict |
| --- | --- | --- |
| Drop only the signature | 1.04 and 1.04 | 7% at most, by the profile. |
| Put the three polls in one datagram | 0.33 and 0.33 | Not built. It keeps a wake-up and an answer for each caller, and was estimated at 45%. |
| Poll each trusted node every 6 s, in turns | 0.17 and 0.17 | Not built. With one of them hostile, votes would leave the window. |
| **The trusted node sends a summary, and a caller polls if it differs** | 0.06 and 0.39 | Kept. |

A summary only puts polls off. With an older trusted node, a lost summary or any difference, the caller does what it did before. So no rule on rows, quorums or counts of votes had to change.

## What each change gains

| real, ms of CPU a second | |
| --- | --- |
| `dfdd41a6` | 270 |
| summaries every 2.4 s, renewed every 20 s | 149 |
| every 2.8 s | 120 |
| renewed each minute, and callers behind NAT are not watched | 99 |

Those are single runs, and the base changed between them. Some of the last gain is the benchmark's: its network is so small that each Pong made the node look through all peers for one to remember.
Three rounds in turn at the end, with the other changes of that day:

| real, ms of CPU a second | with 4,000 callers | alone |
| --- | --- | --- |
| `dfdd41a6` | 215, 276, 258 | 36, 36, 38 |
| now | 88, 74, 71 | 30, 41, 31 |
| now, with callers that poll like `dfdd41a6` | 223, 213, 208 | 34, 37, 38 |

The medians' ratio is 0.29, and the worst round's 0.41. It was not measured among 10,000 real nodes.

## Wrong guesses

- **A summary need only cover the window.** One lost summary then left a gap, and with it 30 s of polls. Two periods, 6 s, were too few as well: it now covers [the window and one period](bugs/summaries-hide-what-polls-showed.md#later-votes).
- **A slot that has agreed stays so,** and **a summary of keys is as good as an answer.** A tester [showed both wrong](bugs/summaries-hide-what-polls-showed.md).

## Cost

- A difference in the heads is polled for after up to 3.3 s and the way's delay, where it was 3 s. After a lost summary it can be 4 s, for votes too.
- A caller polls for votes until 30 s after its first summary. One that takes only some groups always does, and so does one whose votes differ for good, as when they are shed. Its summaries are then extra.
- Where blocks overlap, the heads seldom agree, and callers send Digests as before. That was not measured.
- A dead caller is sent summaries for up to 130 s.

## What is left

In a simulated network of 400, three quarters of the nodes had the trusted nodes in their tables, since they meet those first and keep the sessions. They then poll them as any contact, and hand them work. How many do among 10,000 was not measured.

## Tests

Those that begin with `TestSummaries_`, in `chain`, `votes` and `lab/faults`. The one of the eclipse fails if either comparison is taken out.
