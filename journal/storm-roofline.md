# What a vote costs in a storm, and what it must

**Problem.** A node that reads 5,000 votes a second took 105 ms of CPU a second among 10,000 real nodes, and has 100. The aim was 0.65 of `dfdd41a6`'s CPU on processors without AVX-512.
Models wrote and measured all of this. Figures are real unless marked, from a Zen 5 virtual machine with `GODEBUG=cpu.avx512f=off`. Other work made its speed vary by a factor of 1.7 within seconds, so only builds that ran at once or in turn are compared.

**A wrong premise.** Verifying was said to be a fifth of the cost. That was with AVX-512 IFMA. With AVX2 and [5,000 keys](storm-cpu.md#with-five-thousand-voters) it is half.

## Products of doubles

AVX2 multiplies integers of 32 bits, so a product of two 51-bit limbs took four multiplications and four additions, and each limb had to be cut and joined again.
A fused multiply-add of doubles rounds only after a product of 106 bits. So one gives the high part, and a second the exact remainder. That is five instructions with the sums, and the layout in memory stays.
SHA-512 now has four lanes too, from the source of the eight.

| | instructions for four lanes, before | after | ns for eight, before | after |
| --- | --- | --- | --- | --- |
| a square | 230 | 190 | 34 | 27 |
| a product | 364 | 260 | 57 | 37 |
| an addition to buckets | 2,669 | 1,841 | 508 | 316 |
| an addition of points | 3,259 | 2,218 | 834 | 490 |
| SHA-512 of one vote | | | 750 | 400 |

**Why we believe it.** The generator bounds each product. `prove.py` runs the assembly's text with doubles as polynomials and ranges, and lets each rounding go either way, so the processor's rounding mode does not matter.
It refused all of 150 kernels that lacked one instruction, and three with a wrong constant. The tests against `math/big` and the library are unchanged, and catch all 23 planted bugs on both kernels.
A processor with AVX2 and no FMA now uses the library.

## Larger batches

Two thirds of the additions are for a vote's key, and the votes of one key share those. `BenchmarkStorm`, in µs a vote: the least of 15 alternating runs, and the most.

| batch | 512 | 1,024 | 2,048 | 4,096 |
| --- | --- | --- | --- | --- |
| AVX2, `dfdd41a6` | 4.96; 8.50 | 4.39; 7.67 | 4.26; 7.09 | 4.13; 6.87 |
| with doubles | 3.26; 5.35 | 2.94; 4.96 | 2.84; 4.55 | 2.77; 4.51 |
| and 2,048 keys at once | 3.32; 5.62 | 2.97; 5.15 | 2.83; 4.89 | 2.64; 4.45 |
| IFMA, `dfdd41a6` | 1.38; 3.05 | 1.23; 2.01 | 1.18; 1.96 | 1.14; 1.88 |
| now | 1.32; 2.29 | 1.23; 2.16 | 1.15; 1.92 | 1.08; 1.71 |

So a backlog, which costs no wait, is verified 4,096 at a time, for a tenth less. The size follows the node's measured rate, so that a slow node's job is no longer than it was.
