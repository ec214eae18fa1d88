# A producer within its limits outgrew the stated memory

**Found by** earlier testers (models).

## How it showed

32 publishers of 1.5 MB blocks, at the default rate limit, took the node to 644 and 652 MB in two real runs. The documents say to allow 512 MB.

## Cause

No leak. A heap profile showed 259 MB in use: 200 MiB of blocks being pushed and 64 MiB of drafts, each at its bound. Go's collector lets the heap grow to twice what is in use.

## Fix

`larkcast node` sets the runtime's soft limit to 400 MiB, or to a quarter above what is in use if that is more, and looks again every 2 s. `GOMEMLIMIT` overrides it. A Go application that embeds a node owns its runtime, and is left alone. The same run now peaks at 417 MB.

## Test

`TestTheLimitOnMemoryRisesOnlyWithWhatIsInUse`, and the real run above.

## Other options, and wrong guesses

The first guess was that drafts or pushes were not released. Halving their bounds would pass this case, but 200 MiB is what four blocks of 16 MiB need. A fixed limit would make a node with a large index collect all the time, and a lower `GOGC` would cost every small node processor time.

## Cost

None measured: 499 blocks were published in 20 s, before and after. Below 200 MB in use nothing changes.
