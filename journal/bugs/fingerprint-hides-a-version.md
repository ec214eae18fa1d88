# A key could hide a confirmed version behind a fingerprint

**Found by** a developer (a model), by reading.

## How it showed

A key tried labels until two versions of a number had refs with the same low 32 bits, which takes under 0.1 s. After a partition each side kept its own, with no conflict.

## Cause

Digests, heads and lists compared fixed 32-bit sums of what the key chooses. Two versions could also cancel each other in an XOR.

## Fix

Each sum is a 128-bit hash, and the wire has 32 bits of it that depend on the question's nonce. Both ends must have feature bit 0. With any other peer the old sums are used.

Positions had the same fault: a side branch's 32-bit ref could name two bodies, and both counted as taken. Such a version now counts only if the position also has its checksum, which it adds when the version is taken. So the first of a pair comes once more, marked.

## Test

`TestVersionsThatTheirKeyGaveOneFingerprintSpreadAfterAPartition`, no longer an expected failure, and `TestSiblingsWhoseFingerprintsCancelOutSpreadFromBelowTheTop`. `TestAPeerThatKnowsNoSaltsGetsAForkAndThenAgrees` covers the old sums, and `TestAReaderGetsASiblingThatLooksLikeOneThatItHasHad` the positions.

## Cost

No message grows. Each refresh of a log takes one more SHA-256 of 72 bytes, and a log about 100 bytes more. `larkspur` with 200 nodes, one run before and after: p95 0.408 and 0.407 s, upload 1.27 in both, and 36.5 and 35.9 s of CPU.

## Other options, and what is left

Widening the fields would cost every poll 192 bytes more. Salting alone, from the 32 bits, would keep their collisions. Neither was built.

Left: a position can still be taken to name the second of a pair on a node that lacks the first, and the records of expired forks have 32 bits. A ref has 64, which costs 2^32 hashes, and so have a position's ref and checksum together. Each needs a new format. Several listed keys together can still aim at the XOR of their states.
