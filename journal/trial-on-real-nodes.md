# A trial of the changes since `f7e2ce67`

**Problem.** Most of these changes had been tried only in simulation, and by their authors. A model that wrote none of them ran `larkcast node` processes on three cores of a busy machine, as a user would.

A network file allows no retention under an hour. So the runs on positions used builds with a window of 20 s, a grace of 10 s and the store's timers cut to match, by `go build -overlay`.

| what | how | result |
| --- | --- | --- |
| Expired forks | One key publishes on two sides, partly the same bodies. A consumer keeps all on one node. Three `follow --positions` resume every 2.5 s, through two kills. Eight seeds. | Nothing missing. 3 repeats, where `f7e2ce67` gave 62, all with `possible`. The three were in one seed, just below two equal bodies, as those expired. We did not trace them. |
| Replacements | Positions, cursors and a consumer, staying or moving, with a restart about every 10 s. Five seeds, three with cursors. | Nothing missing. Only a consumer had repeats: two blocks, just after its node was stopped. |
| The same through an upgrade from `92772d5` | Five seeds, three with cursors. | Up to 29 repeats for a reader, all with `possible`. Siblings that expired while a reader was still on the old release came only as conflicts. |
| A key removed over its rate | 22 MiB in 60, with a restart and a node that was away | All four nodes had all 22 blocks until a block did not fit. That publish got 507, and then 429 for 13 s. `f7e2ce67` charges a refused block too. |
| Owed votes | 3,000 a second. Two nodes on one core are killed three times, beside up to 30 busy loops. Three runs. | None of 210,000 missing, and none twice in a stream. |
| The backlog | 4,000 a second. For 30 s a node runs 8 ms in each 108, with the library's verifier. | It regained all 31,796 that it dropped, in 130 MB. `f7e2ce67` lost 40,224, in 88 MB. |
| A full backlog | The same with 5,000 of 1 KB | It lost 55,880 and counted 55,994, in 238 MB against a healthy node's 201. None came twice. |
| Posts at a stop | The subscribers are paused for 0 to 13 s, beside two nodes of `92772d5`. | Each post arrived once, or the poster warned. It does not warn of a post that it gave up before the stop. |
| A paused caller | 3 to 35 s, 24 times | Its first request was answered within 0.3 s. After a pause of the *server*, one caller of four first had three `unreachable`. |
| A machine's restart, and X25519 | 70 nodes, ten of `92772d5`. 45 restart on one core, four times. | All 2,415 sessions were up at both ends once all were ready, after 8 to 15 s. No block was missing. Beside 20 busy loops, five or six nodes had `votes_missed`. |
| Catch-up | `larklab run scenarios/fast-chain-faults.toml --nodes 14 --set warmup=8s --set votes.rate=1000` | All promises kept. The cores were 90% busy, so this says little of the pace. |

The refused block and the silent stop are [known issues](../docs/known-issues.md).

## Wrong guesses

- In a simulated storm the worst node has [0% of its votes](votes-backlog.md#each-change-alone), where `f7e2ce67` has 24%. We suspected that it verified each batch too late.
  But the one that we followed had regained 28,179 votes of the warm-up. The scenario killed it while its due votes still waited.
- One run showed 1,315 votes twice. Two of our readers had written to one file.
