# Where the status is made

The public package had about 730 lines that made the status, its notes and the log of late blocks.
They reached into every field of `Node`, so a reader of the API had to step around them, and their tests had to build half a node.

| option | outcome |
| --- | --- |
| Move the types too, and keep `Status` as an alias. | Not built. `go doc` shows no fields of an alias, and it is the API's reference. |
| Declare all the types twice. | Not built. Go converts no struct whose fields have other named types, so the copying would stay. |
| An internal `Report` that holds each part's own status unchanged, and one function that gives it its public form. | Chosen. |

`host/health` now has the samples, the thresholds and the notes. It sees the node through one struct, `health.Node`.
The public package keeps the types, that function, and the words for files that it found damaged at the start.

The move costs about 70 lines, for the two structs and the new files' imports. The output of `go doc -all` is unchanged.
A new note needs a change in `health` alone. A new number needs a public field too.
