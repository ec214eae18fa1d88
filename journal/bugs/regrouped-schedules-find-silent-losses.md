# Schedules that change groups found six more faults

**Found by** the random schedules.

## How it showed

The first 700 schedules with `-regroups`, on code with the fixes for the testers' cases. With the votes' core of `dfdd41a6`, 13 of the seeds 1000 to 1059 fail.

## Cause

| seed | cause |
| --- | --- |
| 1052 | A node that added a group fetched it for every owed slot, up to 20 s back. Calm streams got those votes, or a report of them. |
| 1000, 1084 | One holder from before the restarts was left, so the voter forwarded nothing. Voter and reader both had to draw that holder. |
| 2012 | A voter that had become a holder in the next period showed the period in no poll. |
| 1045 | A suspend moved the start of a reader of all, so the accounts took over too late. |
| 3377 | A node that stood in for cut-off holders went narrow at the heal, before it had compared its census. |
| 3332 | Two members behind NAT took each other for a holder, and asked for no bridge. |

## Fix

A vote from before its group's window is neither delivered nor reported. A period with votes that nobody fetched is recalled whoever agrees, and whatever the node took then. A stand-in holds for 16 s after the need. Only a reachable holder spares a bridge.

## Test

`TestRegroupedSchedules` has those seeds.

## Cost

A voter that has lost votes shows those periods in every other poll, for up to 19 hours.
