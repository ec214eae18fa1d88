# The erasure code

**Problem.** The first real nodes were 180 MB resident against a target of 100. A heap profile showed
74 MB of multiplication tables, built in every process by Leopard over GF(2^16), the starting design's
choice. The collector then doubled that.

**Options**, real, one core, decoding 1.5 MB at beta 3 from a random *k* of the first 1.25 *k* shreds
(`alternatives/codes`):

| code | decode | heap after | any *k* shreds do |
| --- | --- | --- | --- |
| Leopard GF(2^16), one codeword | 4.5 ms | 88.5 MB | yes |
| Leopard GF(2^8), 21 groups | 1.6 ms | 9.1 MB | no: enough of every group |
| Cauchy GF(2^8), 16 groups | 7.6 ms | 0.6 MB | no |
| **Tower-LCH GF(2^16), one codeword** | **1.3 ms** | **6.1 MB** | yes |

**Chosen:** Tower-LCH, from the same library. It wins on time and keeps the property that repair
rests on. A 16 MB block decodes in 22 ms instead of 78. Resident size fell to 69 MB.

**Wrong guess.** We had begun to design interleaved groups, one symbol of each in every stripe, before
reading the library's options. The risk of the choice is that the engine is young, so a test pins its
parity bytes to the protocol page.

On processors with AVX2 or AVX-512 the same code now has [a coder of our own](wide-coder.md).
