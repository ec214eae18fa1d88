# One state for a key that has left

Models made the design, the tests and the measurements.

## The problem

Five records said when a key had left: two in the data folder's lists, one in the node's memory, and two in the store. A list's seal was none of them, but a flag that each change of the lists set anew.
Testers traced ten bugs to that, and 311 of 400 [schedules of theft](theft-schedules.md) failed.

## The state

`store.KeyState` is listed, open until a time, or sealed, with the key's ends. `Store.NoteLists` is the only way from one to another, apart from time. The logs, the saver, the streams' searches, the disk's shares and the trusted nodes' statement read it.

| record | now |
| --- | --- |
| The store's times, by a key's first eight bytes | The state, by the whole key. |
| The store's removals, and each log's copy | Gone. The state has when the key left. |
| The times in the members' file, and those in memory | Gone. They are ignored when read. |
| The keys that were deleted from the network file | Kept, as a list: a node that loses its store must still know them. Only earlier releases read its times. |

## Options

| question | option | why, or why not |
| --- | --- | --- |
| A withdrawn seal | Bring the key's time forward | One line, but a key that time has sealed takes the trusted nodes' heads, which are the thief's. |
| | Store the seal with its ends | **Chosen.** Other ends replace them, so a wrong one can be mended. A seal from quotes alone is marked revocable, since a quote may be old. |
| The index | Sixteen bytes of the key | A namesake needs no secret key, so any prefix can be copied. |
| | The whole key | **Chosen.** The eight-byte table is still written beside it, for `dfdd41a6`. A line of the journal with names alone changes the times of the keys that have them. |
| Which held headers name their parents | Walk all held headers down from the end | That grows with the history. |
| | Ask the store on demand | **Chosen.** `DescendsFrom` stops only at forks and replacements. |

## What it costs

- `heads.log` has 40 bytes for each key that has left, where it had 8, and each end as in the lists.
- `dfdd41a6` opens the folder. It takes a sealed key without entries for one that time has sealed, and may count that key's last blocks as late. If it rewrites the journal, such a key's ends are lost.

## What is left

A block whose holders all stay away until time has sealed its key still needs to be named, and an accomplice can still extend an open key. Both could be told apart by keeping the trusted nodes' receipts with each block. That needs a new record and message, and was not tried.
