# What the fixes since the sixth release cost

Real processes on an otherwise idle virtual machine with 32 AMD EPYC cores, `f7e2ce67` and `2e0f9ebd` in turn, three times each:

    larklab run scenarios/larkspur.toml --nodes 200 --seed 9201 --set warmup=6s --set duration=21s --set drain=4s

| | `f7e2ce67` | `2e0f9ebd` |
| --- | --- | --- |
| Median, s | 0.450, 0.399, 0.421 | 0.440, 0.453, 0.484 |
| p95, s | 0.528, 0.510, 0.487 | 0.514, 0.503, 0.582 |
| Upload, block sizes | 1.29, 1.29, 1.30 | 1.36, 1.33, 1.40 |
| Votes' p95, s | 0.476, 0.404, 0.432 | 0.472, 0.444, 0.452 |
| CPU, ms a node and block | 94.5, 83.1, 84.7 | 89.3, 85.9, 94.0 |
| Resident MB at p95 | 69, 68, 66 | 70, 69, 69 |
| Wait for the host's processors, s | 18, 2, 3 | 14, 2, 27 |

All six runs kept all five promises. By the medians, the median latency is 8% higher, the p95 1%, and upload and CPU 5%. Only upload is higher in every run than in any of the release's.
The host took more processors from the new code's runs, which may explain a part.

## Earlier builds

Each was run in turn with `f7e2ce67`, in the same way.

| | `f7e2ce67` | `1c845ba0` |
| --- | --- | --- |
| Median, s | 0.455, 0.416, 0.425 | 0.424, 0.440, 0.465 |
| p95, s | 0.541, 0.495, 0.470 | 0.484, 0.506, 0.536 |
| Upload, block sizes | 1.31, 1.31, 1.30 | 1.37, 1.33, 1.34 |
| Votes' p95, s | 0.504, 0.452, 0.404 | 0.448, 0.464, 0.452 |
| CPU, ms a node and block | 94.9, 86.9, 82.3 | 87.9, 87.3, 89.6 |
| Resident MB at p95 | 69, 68, 67 | 70, 69, 70 |

All six runs kept all five promises. By the medians, upload and the p95 are 2% higher, and CPU 1%. Only upload is higher in every run than in any of the release's.

| | `f7e2ce67` | `2cb03755` | `f7e2ce67` | `079d1b1d` |
| --- | --- | --- | --- | --- |
| Median, s | 0.480, 0.426, 0.421 | 0.410, 0.442, 0.445 | 0.427, 0.387, 0.410 | 0.399, 0.420, 0.427 |
| p95, s | 0.748, 0.481, 0.471 | 0.473, 0.504, 0.534 | 0.509, 0.443, 0.493 | 0.484, 0.509, 0.516 |
| Upload, block sizes | 1.31, 1.28, 1.31 | 1.43, 1.38, 1.43 | 1.30, 1.31, 1.29 | 1.34, 1.33, 1.34 |
| Votes' p95, s | 0.632, 0.436, 0.428 | 0.428, 0.444, 0.448 | 0.512, 0.440, 0.460 | 0.552, 0.432, 0.412 |
| CPU, ms a node and block | 99.9, 86.3, 86.4 | 86.5, 89.5, 89.1 | 92.4, 76.1, 80.6 | 82.0, 83.5, 83.3 |

The host took processors from the very first run, which waited 56 s for them. The 9% more upload of `2cb03755` came from [a mistake that is fixed](bugs/held-back-pushes-are-topped-up.md).

## The fixes since the seventh release

`larkspur` with 200 real nodes on 32 AMD EPYC cores, `977975b4` and `54e6c884` in turn, three times each. No run missed a block or broke a promise.
The first seed ran for 21 s and the second for 15. "Wait" is the seconds for which the machine's processors waited for their host.

| seed | build | p50, s | p95, s | CPU for a node and block, ms | wait |
| --- | --- | --- | --- | --- | --- |
| 7301 | `977975b4` | 0.43, 0.40, 0.41 | 0.52, 0.54, 0.55 | 91, 80, 82 | 7, 12, 16 |
| 7301 | `54e6c884` | 0.53, 0.46, 0.50 | 0.64, 0.54, 0.53 | 90, 90, 90 | 93, 68, 23 |
| 7302 | `977975b4` | 0.45, 0.54, 0.45 | 0.53, 0.60, 0.52 | 94, 95, 87 | 19, 38, 12 |
| 7302 | `54e6c884` | 0.46, 0.50, 0.45 | 0.50, 0.55, 0.52 | 93, 96, 87 | 16, 74, 6 |

With the first seed the median was 22% slower and the CPU 10% higher, but the host also took six times as much. The second seed was run to tell those apart, and shows no difference.
