# Splitting the store

## The problem

`Store` had about 200 methods and three locks, and any method could touch any field. Segments, journals, consumers, shares and retention were one type, so no part could state what it guarantees.

## Options

| option | result |
| --- | --- |
| Embed several types in `Store` | Not built. It keeps every method, and hides no state. |
| One keyed journal for all small state, and two copies of each header | Not built. It might halve the code, but it changes the format and tolerates less damage. |
| A package for each part that does I/O, and a type for each that does none | Chosen. |
| The index as a package too, which callers query directly | Not built. It would take `Store` to about 50 methods, but changes most files of `chain`. It is the next step. |

| part | owns |
| --- | --- |
| `vfs` | The directory, and safe ways to write a file |
| `blocklog` | Segments, tables, failed appends and recovery |
| `state` | The format file, journals and the reserve, with their lock |
| `consumer.Registry` | The consumers and their journal |
| `index`, `space` and `retention`, inside `store` | The histories, the shares, and which blocks go |

## What it gained and cost

`Store` has under 120 methods, and the format is the same. Opening and checking the files now share one path, where each had its own loop over the segments.
Two flags of a block that is set aside became one reason. The store's clock was written under one lock and read under another, and now changes under both.

We expected less code, and got about 250 lines more: imports, the packages' comments, and methods in place of shared fields. The three kinds of checksummed file (`format`, the journals and `answers`)
differ in framing, in the number of copies and in polynomial, so they cannot share a reader while the formats stay.
