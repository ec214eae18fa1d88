# Coding 32 MiB, and without AVX-512

Models wrote and measured this, on a shared Intel machine with AVX-512 and GFNI, where like runs differ by a fifth.

## The problem

[Our coder](block-path.md#the-erasure-coder) knew only codes whose parity fits below position 65,536. Above 18.9 MB it does not, so those blocks went to the library, on one core: 165 ms to code 32 MiB, and 156 to 187 ms to rebuild and hash it.
The simulator charged 70 for that. Processors without GFNI used the library for every size.

| option | verdict |
| --- | --- |
| Less parity, so that it fits | 24 MiB would have 2.5 copies in place of 3. |
| The library by columns, on several cores | It plans each column again. Not timed. |
| **The same formula with other known positions** | The library puts the rest of the parity where the zeros were. Lagrange's formula does not care, so that is a few lines. |

## The changes

- The transforms go depth first, and skip what has no known or no missing shred.
- Spans are mixed in tiles of 16 rows, in place. Each missing span used to read all known ones from the third cache.
- A factor is a symbol, which the assembly looks up. For AVX2 it would else be 128 bytes, as large as the row that it multiplies.
- One generator writes the loops for GFNI and for AVX2.

They were made together, and not timed one by one. Decoding from a random *k* of the first 1.25 *k* shreds, on one core, in ms:

| | 1.5 MB | 16 MiB | 32 MiB |
| --- | --- | --- | --- |
| before, GFNI | 1.35 | 35 | the library: about 130 |
| now, GFNI | 0.95 | 23 | 50, and 22 on three cores |

With AVX2 alone, the library's time and then ours:

| | 1.5 MB | 16 MiB | 32 MiB |
| --- | --- | --- | --- |
| 0.2% of the shreds lost | 3.7, 1.9 | 54, 30 | 132, 69 |
| half of the last tenth | 4.0, 1.5 | 61, 19 | 136, 46 |
| 40% of the stripes | 4.7, 2.7 | 57, 40 | 152, 97 |
| encoding | 4.0, 3.9 | **44, 60** | 157, 94 |

So encoding 16 MiB takes more CPU than it did there, though on several cores. It multiplies by weights that are all equal, and mixes 32 pairs of spans.

Four spans were best or equal in nearly every case. One or two took up to twice as long where little is missing, and sixteen up to 1.5 times as long with AVX2.

## What stands in the way

By its instructions GFNI would need 0.3 ms for a MB, and it takes 0.6 with 1.5 MB and 1.5 with 32 MiB. A row of 32,768 positions is 4 MB, twice this processor's second cache, and the stages that pass over it take most of the time.
A shred has nine rows, so three cores are as good as four, and five as eight.

## Two hashes at once

Without AVX-512, two messages now take turns at the SHA instructions. That hashes shreds at 1,126 MB/s against 950 on this machine, where sixteen lanes reach 2,066. It was written for AMD's processors, and not timed by itself there.
