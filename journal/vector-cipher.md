# AES-GCM of our own

**Problem.** A relay of three copies encrypts or decrypts every byte about five times. With Go's cipher that was 28% of its profile, and 22% was sealing alone.
Go's code works on one block for each instruction, and takes five calls for a packet. Models wrote and measured all of this.

**Decision.** [`proto/gcm`](../internal/proto/gcm) seals and opens a packet of 257 to 1,248 bytes in one pass, in place, with VAES and VPCLMULQDQ. The bytes on the wire are the same.

| ns for one shred of 1,165 bytes, in a loop | Sapphire Rapids | EPYC without AVX-512 |
| --- | --- | --- |
| the standard library: seal; open | 543; 508 | 521; 576 |
| a first vector cipher, with passes for the stream, the XOR, the hash and a copy | | 297, where the library took 463 |
| **one pass** | **200; 222** | **205; 210** |

    go test ./internal/proto/gcm -run '^$' -bench Shred

The first cipher showed no gain in a whole relay. This one took sealing from 20% to 13% of a smaller total, and opening from 7% to 4%: about 1.7 of 12.5 ms for a megabyte.

**What made it pay.**

- A datagram is so short that a table holds every power of the hash key that it needs. So there is one reduction, and no chain between the blocks.
- The hash of one chunk lies between the AES rounds of the next, on other units of the processor. Karatsuba's method saves one multiplication in four, which are slow on AMD.
- The tag follows the text, so the last block may be read and written whole. That needs no masked stores, which AVX2 has only in slow forms.
- A shred is encrypted from where it lies in its block, and the code asks for the next one's lines meanwhile. In a loop that is slower (238 ns), but in a relay the copy before it had been 2% and mostly cache misses.

**Not taken.**

- *512-bit registers.* By the ports of Sapphire Rapids they would save a sixth, and Zen 5 might gain more. That is a second kernel to review, and was not built.
- *The vector code for short packets.* A session would then need its 2.8 KB of tables for each direction even if it only pings. They are made at the first long packet.
- *Decrypting straight into the block.* The shred's place is known only once its first block is decrypted, and is the owner's to give. The copy that it would save is mostly the miss on the block's memory, which stays.

**Risk.** It is our own cryptography, and no person has reviewed it. It has no branch or address that depends on a secret, and yields to the library under FIPS 140 and with `-tags purego`.
The tests compare every length and every length of the clear part with `crypto/cipher`, flip every bit, and put packets against unmapped pages. A fuzz test does the first two.
A false packet is decrypted before its tag is compared, and then wiped.
