# A mistyped member key silenced the right one for good

**Found by** an independent tester (a model), on real processes.

## How it showed

`PUT /v1/members` had a producer's key wrong after its 8th byte, and lower. The next corrected it, yet each publish got 403 `not_listed`, also after restarts: 5 runs of 5.

## Cause

Messages name a producer by 8 bytes. The name went to the lowest of the listed, former and retired keys, and the typo had become a former one.

## Fix

Anybody can copy a name, but signing with the copy takes 2^64 tries. So the name goes to a key that is known to sign: here, or by a header that the store has or a peer lists. Next comes a current producer, and then the lower key.
Preferring producers alone would have left a listed copy able to silence its victim. Two keys that both sign, which their one owner can find in 2^32 tries, still share a name.

## Test

`TestAKeyThatCopiesAProducersFirstBytesDoesNotSilenceIt`.

## Cost

Beside a listed copy, a node fetches the key's first block and does not take it from the push. Nodes of earlier releases still go by the lower key.
