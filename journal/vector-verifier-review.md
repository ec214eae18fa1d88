# Review of the vector verifier

**Problem.** [The verifier](vector-verifier.md) is our own cryptographic code, and its one danger is a false yes. Its author's evidence
rested on one tracker of bounds and one library.

**Result.** A model that did not write it read all of `internal/proto/edbatch`, its generator, `suite.VerifyVotes` and `shred/sha16`.
It found no false yes, no false no and no wrong bound, and changed none of that code. No person has audited it.

## Two gaps in the evidence, now closed

**The proof stopped at the generator.** `gen/limb.go` bounds values before they get registers, and says nothing of what they equal. The allocator,
the shuffles and the formulas were only tested, and the allocator had already had one bug that no test saw.

| option | |
| --- | --- |
| Derive the bounds again from the formulas | Not built. It would repeat the tracker, and miss the same steps. |
| Expand each output as a polynomial | Not built. Every carry is a new variable, and the point formulas multiply products. |
| **Run the assembly's text on ranges, with random values modulo p for all limbs and carries** | `gen/prove.py`, 8 s in CI. |

If nothing wraps, the low part of a word is the word less a multiple of its high part, whatever the high part is. So a result that is right for random high
parts is right for the true ones, on every input. A rare carry, which is the classic bug that tests miss, is no longer rare there.
Both kernels pass, with outputs that overwrite inputs, every window of every plan, and the worst alignment of the frame. No IFMA factor can pass 52 bits,
and no access leaves its argument. To test the script we left out 200 random instructions from each kernel, one at a time. It refused all 400.

**CI checked one generated kernel of three.** It now runs `go generate` and compares all of them, with their stubs. A changed rotation in `sha16` fails it.

## What was argued

| subject | why it holds |
| --- | --- |
| Reduction | After one carry the value is below 2p, so one subtraction is enough. Every test for zero, equality or parity comes after it. |
| Decoding | It accepts only if vx² = u holds exactly, so a wrong root can only give a no. v is never zero, since -1/d is no square. A sign bit on x = 0 and y ≥ p are accepted, and the hash takes the bytes as sent. |
| `scalar.go` | Recomputed with big integers: the first fold is below 2^318, q below 2^66, q·delta below 2^190, the result below 2^254, and a key's sum below 2^390. The comments' bounds are looser, and true. The constants are right. s is compared with L in all 256 bits. |
| Digits | A scalar and the bias are each below 2^127, so the top window loses no carry. The largest digit is a window's last row. |
| Formulas | d is no square and -1 is one, so they are complete, and Z is never zero. The last test refuses Z = 0 anyway. |
| Unused lanes | They hold old values within the bounds, and are never exported. In the last fold they never reach lane 0. The term that is read ahead is only prefetched. |
| Cofactor | Reducing a scalar modulo L changes a term by a point of small order, which the three doublings remove. |
| Coefficients | 127 bits each from ChaCha8, with 32 new bytes from the system for each check. The chance of 2^-127 is for one check, and sifting gives a forgery a few. |
| Keys | The cache and the list of signers compare all 32 bytes. Points are copied under the lock, so reusing an evicted entry is safe. Only keys that decoded are kept. 15 chunks list at most 975 keys, of room for 1,024. |
| Go's conventions | No function uses BP, R14 or R15, or calls another. All end in `VZEROUPPER`. Assembly is not preempted, so addresses in vectors are safe, and a call handles at most 128 terms or 127 doublings. `go vet` passes. |
| Features | The choice demands every extension that avo lists for the kernel. A failed self-test selects the library. |
| `VerifyVotes` | A no is never a verdict: parts shrink until the library judges them. Its three callers only read the shared result, and a write could only turn a yes into a no. |

## What was tested

Real, on one Zen 5, with AVX-512 switched off for AVX2. None found a difference.

| test | IFMA | AVX2 | kept |
| --- | --- | --- | --- |
| Single votes against a ZIP 215 check written on filippo.io/edwards25519 | 576,000 | 183,000 | no: a dependency for one test, which showed nothing new |
| Good batches of many sizes, and each again with one bad vote | 300,440 | 92,676 | no |
| SHA-512 of every length up to and past the buffer's end, in every lane, with partial groups | all | all | no: lengths that a vote can have were tested |
| Reduction around each multiple of p up to 512p, with limbs spread in several ways | all | all | yes: `prove.py` cannot show this |
| `sha16`: every length to 2,400 and every multiple of 64 to 20,480, 1 to 16 messages, between unreadable pages | all | | every length to 2,111, without the pages |

Half of those votes were invalid. They mixed small and mixed orders, non-canonical encodings, extreme scalars, s + kL, and signatures made for a flipped sign or half of h.
Three threads shared one overflowing key cache, under profiling signals and constant garbage collection.

## The simulator's two tests

`TestStarvedNodesDoNotCollapse` and `TestSharedMachinesGiveOneRecord…` set `LibraryVerifier` since votes became cheaper in the simulator. They are as strict as before:
the option gives the old price exactly, and no limit or workload changed. Across that commit the second gave the same record, byte for byte.
The first failed on both sides of it, with the same 4 of 487 votes refused, and passes now. Both also pass at the new price, so the option hides no failure.

## Not shown

- `prove.py` samples counts and digits, and trusts its own model of the instructions. The Go tests run the real ones.
- Both hashes, the last step of reduction and `scalar.go` are read and tested, not proved.
- Nothing ran on an Intel processor.
- The erasure code in `shred/gfni` was not reviewed.
