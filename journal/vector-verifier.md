# The vector verifier

**Problem.** At 5,000 votes a second, signatures were most of a node's CPU, and ten nodes on a small machine lost 9% of the votes.
[We had taken the library's 10 µs as the floor](votes-cost.md). It was not: a prototype with AVX-512 IFMA took 1.45 to 2.2 µs.
No Go library has such a verifier for ZIP 215, so `internal/proto/edbatch` is ours.

**Terms.** It sees only public data, and may only say that a whole batch of votes is valid. The library decides every rejection,
every header, and all on other processors. The one danger is a false yes.

## Result

Real, on a Zen 5 virtual machine at 3.4 GHz whose cores were shared with other work. Microseconds for a vote of 128 bytes from 5,000 voters,
through `VerifyVotes`, so with hashing and the key's look-up. Three alternating runs of 200 batches; each cell is the fastest batch unless marked.

| batch | 1 | 4 | 10 | 30 | 64 | 256 | 600 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| library | 41 | 21 | 17 | 15 | 15 | 12 | 11 |
| AVX2 | library | library | library | 11 | 8.1 | 6.4 | 5.4 |
| **IFMA** | 23 | 6.8 | 3.6 | 2.2 | 1.8 | 1.4 | 1.3 |
| IFMA, median of the worst run | 29 | 8.0 | 4.3 | 2.7 | 2.2 | 1.8 | 1.7 |
| IFMA, after writing 96 MB | 51 | 12 | 6.0 | 3.6 | 2.6 | 1.7 | 1.5 |
| the prototype, with keys and messages in hand | 24 | 7.1 | 3.7 | 2.3 | 1.9 | 1.3 | 1.2 |
| roofline for IFMA | | | 2.0 | | 1.0 | 0.78 | 0.68 |

IFMA beats the library from one vote on, and AVX2 from 12. Below that AVX2 is not used. A batch has a fixed cost of 21 µs:
7 for 127 doublings, 6 for adding up buckets, and 4 for one square root with nothing to overlap it.

With many voters it is no faster than the prototype. It is cheaper to start:

| 5,000 voters | library | prototype | now |
| --- | --- | --- | --- |
| a new key | | 93 µs | 1.7 µs; 7 with AVX2 |
| the first vote of each | 97 to 142 ms | about 470 ms, computed | 17 to 19 ms |
| memory | 7.9 MB | about 3 MB, computed | 2.1 MB, with one workspace of 0.5 MB |
| self-test | | | 1.4 ms; 5 with AVX2 |

Twenty real nodes and ten voters (`bench/cpu.py`, one run each on a busy host) took 54 ms a slot at 500 votes a second and 173 at 5,000. With the library
they took 78 and 368. The verifier was 6% and 15% of a profile, or about 2.7 and 1.8 µs a vote. The simulator charges 45 µs a batch and 1.8 µs a vote.

## Design

**Lanes hold digits, not votes.** Each lane takes 16 bits of every scalar and has its own buckets, so no two lanes ever meet in one.
A slip in one lane's arithmetic then spoils the whole sum, and gives a false no. With a vote to a lane, it could have dropped just that vote.
The prototype dealt windows to lanes in turn, which needs one width for all. Now they may differ, and 5, 5 and 6 bits need 64 rows of buckets in place of 96.

**No factor in the key.** The prototype reduced scalars by Montgomery's method, and made up for it by multiplying each key by 2^448. That was most of its 93 µs.
A plain reduction costs about 20 more word products a vote. Keys are then expanded eight at a time by the kernel itself, so a miss in the cache is cheap.

**The cache stays.** Without it, scalars have 254 bits and not 127. By arithmetic that adds 13 µs to a batch and 0.25 µs to a vote, which is half as much again at ten votes.
We did not build that. The cache holds 16,384 keys and evicts at random. Beyond that a vote costs at most a new key more.

**Votes of one key share its terms.** With the library [this gained 12 to 18%](votes-cost.md#signatures) and was not taken. Here four of a vote's six additions are for its key,
and the base point becomes one more key with no code of its own. A batch of 256 from 10, 100 and 500 voters takes 1.0, 1.2 and 1.4 µs a vote. With 5,000 voters the cost is within the noise.

**Votes stream through in chunks of 64,** so a batch of any size needs the same memory. A good batch allocates nothing.

## Forgeries

A batch that fails is cut into eight parts, and those again, down to four votes (twelve for AVX2), which the library judges one by one.
So a vote passes through the kernel at most four times in a batch of 2,048, and through the library once. The same runs, with the multiple of a good batch:

| batch | 10 | 64 | 256 | 600 |
| --- | --- | --- | --- | --- |
| IFMA, one forged | 18 (5×) | 8.7 (5×) | 5.1 (4×) | 3.9 (3×) |
| IFMA, all forged | 40 (11×) | 42 (24×) | 40 (29×) | 45 (36×) |
| AVX2, one forged | library | 28 (3×) | 20 (3×) | 16 (3×) |
| AVX2, all forged | library | 55 (7×) | 64 (10×) | 61 (11×) |
| library, one forged | 41 | 38 | 36 | 36 |
| library, all forged | 43 | 41 | 39 | 38 |

At these sizes the worst case is under 40 good batches. One forgery costs most at 8 to 16 votes: 7×. Nearly all of it is the library's 30 µs for one vote, which the terms demand. Against the library alone it is
1.2 times as dear, and 1.7 with AVX2. The forger is banned. Halving would need nine rounds for 600 votes; we did not measure it.

## Roofline

The processor starts two 512-bit multiplications a cycle: 0.149 ns each, measured. Counting only those, for eight lanes:

| | multiplications | floor, ns | measured, ns |
| --- | --- | --- | --- |
| product, with its carry | 56 | 8.3 | 9.1 |
| square | 36 | 5.3 | 6.7 |
| addition to buckets | 392 | 58 | 92 |
| addition of points | 507 | 75 | 91 |
| doubling | 313 | 46 | 58 |

| ns for a vote in a batch of 600 | floor | measured |
| --- | --- | --- |
| six additions to buckets | 350 | 550 |
| decoding R | 190 | 260 |
| SHA-512 of three blocks, at four instructions a cycle | 53 | 108 |
| scalars, at one word product a cycle | 17 | 90 |
| adding up the buckets | 73 | 100 |
| the key's look-up | | 30 to 95 |

So the whole runs at 55% of the roofline, and the products alone at 80 to 90%. An addition to buckets also needs 400 other vector instructions,
which fill the other two pipes for the same 58 ns. Only a perfect schedule would hide them. Tried on that step, with about 3% of noise:

| change | effect | |
| --- | --- | --- |
| ordering the formula so that carries overlap products, and scattering from registers | none; 7% faster for an addition of points | kept |
| no prefetch | none in a warm loop | kept for cold buckets, where it is not measured |
| times 19 by shifts, to spare the multiplier | 12% slower | |
| products column by column | none | |
| products in the order of their latencies | 5 to 7% faster, in one trial | not kept: the product is then hard to read |
| a list scheduler for whole functions, looking 16 to 100 steps ahead | from none to 20% slower; 20 to 50% slower with AVX2 | |
| no transposition on the way out, which is wrong, to see its cost | 9% faster | |

## AVX2

We first thought that one source could not give both: AVX2 multiplies 32 bits, in four lanes and 16 registers. Three things made it possible.
Memory keeps its layout, and a product cuts each limb in two and joins the result again. Each function runs twice, for four lanes each time.
And the generator has its own register allocator, since avo's cannot spill. That also took the spills out of the formulas, at no cost to IFMA.
What is left for AVX2 alone is 145 lines. It hashes with `crypto/sha512`, at 0.55 µs a vote. Both the products and the hash were [later replaced](storm-roofline.md#products-of-doubles).

It is twice as fast as the library on large batches, as estimated. It was timed only on Zen 5 with AVX-512 switched off, so the crossover at 12 may differ elsewhere.

`GODEBUG=cpu.avx512ifma=off` selects the library and not AVX2, so that there is one switch for all of this code on any processor.
`cpu.avx2=off` would slow the library and the erasure code too.

## Why we believe it

- **Overflow.** The generator carries the largest value of every limb through every instruction, and emits nothing if one could overflow, go negative or be
  cut by a multiplier. Memory has two bounds, 2^51 + 2^18 and 2^60, which loads assume and stores must meet. `scalar.go` is Go, and argues its bounds in comments.
- **Parts** are compared with `math/big` or the library on extreme limbs and words, in every lane. That also checks the register allocator, since the code has no branches on data.
- **Verdicts** are compared with the library's: a forgery in every position, every bit of a vote, pairs that cancel, all pairs of small-order and non-canonical
  encodings, mixed orders, and s at and above L. The fuzz target ran 1.1 million inputs with IFMA and 0.5 million with AVX2, and found no difference.
- **Planted bugs.** `gen/mutate` has 23 that let every good batch pass, and the tests catch all on both kernels. Nineteen give a false yes. The other four
  (short or repeated coefficients, a point off the curve, a sum of zeros) are caught by the property that they break.
  It also leaves out single instructions at random: the tests caught 150 of 150 with IFMA, and 100 of 100 with AVX2.
- **Other processors.** Under QEMU a Haswell chose AVX2, a Nehalem and an arm64 build chose the library, and all gave the right verdicts.

[An independent review](vector-verifier-review.md) found no fault, and added a check of the assembly itself.

Two mistakes were found on the way. One planted bug, which overlooked a key that is no point, got past the tests: each new key was first tried in lane 0,
where the base point had overwritten the stale key that the forgery needed. And the allocator could reuse a stack slot just before its last read. We saw that by
reading; no test had failed.
