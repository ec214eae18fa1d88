# Settings and small files that were misread

## The problem

Four silent misreadings were reported: `--sentries ""` put a validator on the open network, `--disk-limit-mb 0100` was 64, one flipped
bit in `members` emptied the voters, and a missing `consumers.log` dropped its consumers. They are of three kinds: *empty taken for absent*,
*another base or spelling*, and *damaged or lost taken for sound or never written*. So every input was checked for those kinds.

The rule: a node reads the right value, or refuses and names the file and the remedy, or goes on without a hint and says so.

## The data folder

Real binaries, one start for each variant of a cleanly stopped folder: the file removed, cut at every length, and flipped at every bit (one bit
of each byte for files over 100 bytes). *Wrong* is a node that ran with another key, token, members or consumers, and no note.

| file | `920cbc4`: variants, wrong | now: variants, wrong | now |
| --- | --- | --- | --- |
| `node.key` | 586, **168** | 586, 0 | Checksum. Missing is refused if a node has run there. |
| `api.token` | 244, **226** | 370, 1 | Checksum in tokens that the node makes. The one is the removed file: a new token is made and logged. |
| `members` | 507, **74** | 543, 0 | Checksum, strict JSON, and a marker. |
| `network` | 10, 0 | 10, 0 | The refusal now names the file. Missing is a note. |
| `store/format` | 221, 0 | 221, 0 | Damage to one copy, and a missing file, are notes. |
| `store/consumers.log` | 1,325, **475** | 589, 0 | A marker. 474 were cuts that lost acknowledgements; a clean stop now leaves one snapshot. |

`peers`, `heads.log` and the positions files of `follow` cannot be read back through the API. Tests of their readers flip every bit and cut at every length.

| file | was | now |
| --- | --- | --- |
| `peers` | What did not parse was skipped, and a cut port was another port. | Checksum; all or nothing. If it is damaged the store's peers count, with a note. With none there the node refuses. |
| `heads.log` | Missing or cut in silence. | A note, and a snapshot at a clean stop. |
| Positions | A flipped digit skipped blocks, and a misspelt `conflict` was a position. A byte order mark was refused. | `check` in each printed line. Unknown events and repeated fields are refused. |

### A checksum that older files lack

Files of both releases have none, so a damaged new file must not pass for an old one.

| option | outcome |
| --- | --- |
| A last line | A cut removes it, and leaves a valid old file. |
| A second file with the checksum | Two renames are not atomic, and restoring one file from a backup would look like damage. |
| A first line, and a strict reader for files without it | Chosen for `peers` and `members`. No cut or flip of the first line leaves something that the strict reader takes. |
| For `node.key`, a second line with the public key | Exact, but the releases and operators' tools could no longer read the file. |
| For `node.key`, the case of the hex letters, as in Ethereum's addresses | Chosen. The file stays 64 hex digits. |

The case gives one bit for each letter, so a change to a random key is missed with probability (13/16)^64, under two in a million. The first test used
a seed of ASCII text, whose hex has four letters, and 11 flips passed. A key that a person made up is therefore checked less well.

### Lost, or never written

Absence cannot be checked from inside a file. A flag in `format` would need no new file, but an operator could not clear it to accept the loss. A second
copy would heal by itself, but doubles the largest write and brings back what an operator removed on purpose. An empty marker, made after the file and
removed before it, costs nothing on an acknowledgement, and removing it is the remedy.

The snapshot at a clean stop nearly lost something: only changes carried the list of damaged blocks. It is now put into that snapshot, with a test.

## Settings

| input | was | now |
| --- | --- | --- |
| An empty flag, argument, list item or variable, in both commands | The default, or in `larklab` the current folder | Refused |
| `--bootstrap --sentries=HOST:PORT`, from an unquoted variable | A bootstrap host of that name | Refused |
| `0100`; `0x10`, `1_0` | 64; 16, 10 | 100; refused |
| `NaN`, `Inf`, hex floats, negative times | Left to each setting | Refused for all |
| `follow --count 0` | No end | Refused |
| `--listen HOST:`, and `--api`, `--metrics` | A random port | Refused |
| `010.0.0.1:7400`, `10.1:7400` | Passed to the resolver, where the C library reads other addresses | Refused, in the network file too |
| A private peer that is no public key | Never matched | Refused |
| A flag given twice | The last, in silence | The last, with a warning. Wrappers override by appending, so refusing would break sound scripts. |
| A misspelt variable | Ignored | A warning. Kubernetes sets `LARKCAST_PORT` for a service of that name, so it cannot be refused. |
| Config file: `""`, `sentries = []`, no bytes | The default | Refused |
| Any TOML file: one key in two cases | Either value, at random | Refused |
| Scenario: `seed = -1`, `for = "0s"`, `stripes = 0`, `role = ""` | 2^64-1, for ever, all stripes, no role | Refused |
| JSON: a repeated field; an unknown one in a batch of votes; a stray `]` after members | The last; ignored; ignored | Refused, by one reader on `go-json-experiment/json` |
| `Content-Encoding` on a block or vote | The compressed bytes were published | Refused |
| A body on `GET` for events; `Last-Event-ID` on a `POST` with no place | Ignored, so blocks came again | Refused; used |

Found sound: the order of flag, variable and file; the ranges of rates, sizes and ports, and their conversions; unknown TOML keys; NaN and
overflow in the network file and scenarios; unknown, repeated and malformed query parameters; missing JSON fields; cursors. An empty `after` over HTTP stays
"no cursor": Go has the same rule, and the stream's `start` event says so.

83 variants of a config, a network and a scenario file, as editors and Windows save them, found one misreading: the empty config file. The
others that were refused are not TOML or name something that does not exist, and each message gives the line or the key.

## What cannot be found

- Damage or loss before the first start of this release, in a file with no checksum or marker yet.
- Whole lines cut off a journal after a crash, or off a positions file. Both look like writes that never happened.
- A missing `peers` file, which looks like a node that has met nobody. The store remembers peers too.
- A change to a file that people write, if the result is valid: the network file, the config file, a chosen token.
