# Each resumed push had the producer's whole bound

**Found by** a reviewer (a model) in the code, and shown by the fixer of the push (a model) in the simulator.

## How it showed

A producer was killed four times in the 6 s after a publish, while its peers took only three stripes. It pushed 14.4 block sizes, where 8 to 14 were allowed, in each of eight seeds.

## Cause

A start cannot know what the earlier run pushed, and took it for nothing.

## Fix

The bound is divided in advance. The amount for the fourth and fifth non-empty buckets is kept for a resumed push, and the first push has the rest.
A block is resumed once: the store records its number first. Otherwise it is announced, and pulled.

## Test

`TestAProducerInACrashLoopStaysWithinItsBound` and `TestAFirstAndAResumedPushTogetherStayWithinTheBound`.

## Other options, and wrong guesses

Mute peers alone did not show it in 30 seeds: no push was resumed.

## Cost

One sync before a resumed push. A producer with fewer than four non-empty buckets resumes none, and one with more has up to 2 × beta block sizes less for its first push.
With 6 and 10 nodes the latency did not change, even where the producer was the only relay. I did not measure larger networks of that kind.
