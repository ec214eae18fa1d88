# The stages of a large publish

Figures are real, among four `larkcast node` processes on loopback, with three confirmations.

## The problem

16 MiB took about 300 ms from the call to its confirmation. The stages ran in a row, each on one thread.

## What was kept

- The erasure code runs by columns on up to four threads, the shreds' digests by ranges, and the body's hash beside both.
- A receiver hashes the body up to its first missing shred while it decodes the rest.
- A large write goes to the disk in pieces of 1 MiB, each of which starts while the next is copied.
- The HTTP API gives its buffer to the node, which used to copy it.
- An idle node runs on one processor, and takes the others back for a job of over 2 MiB.
