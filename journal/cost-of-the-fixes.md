# What the fixes since the sixth release cost

Real processes on an otherwise idle virtual machine with 32 AMD EPYC cores, `f7e2ce67` and `2cb03755` in turn, three times each:

    larklab run scenarios/larkspur.toml --nodes 200 --seed 9201 --set warmup=6s --set duration=21s --set drain=4s

| | `f7e2ce67` | `2cb03755` |
| --- | --- | --- |
| Median, s | 0.480, 0.426, 0.421 | 0.410, 0.442, 0.445 |
| p95, s | 0.748, 0.481, 0.471 | 0.473, 0.504, 0.534 |
| Upload, block sizes | 1.31, 1.28, 1.31 | 1.43, 1.38, 1.43 |
| Votes' p95, s | 0.632, 0.436, 0.428 | 0.428, 0.444, 0.448 |
| CPU, ms a node and block | 99.9, 86.3, 86.4 | 86.5, 89.5, 89.1 |
| Resident MB at p95 | 69, 68, 67 | 69, 70, 69 |

All six runs kept all five promises. The host took processors from the very first, which waited 56 s for them where the others waited 1 to 7.

Upload was 9% higher, for [a mistake that is fixed](bugs/held-back-pushes-are-topped-up.md). By the medians, the p95 is 5% higher and CPU 3%, which is within the spread of these runs.
