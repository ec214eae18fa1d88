# Open: members that relay nothing starve honest nodes behind NAT

**Found by** a fixer (a model) in `TestMembersThatRelayNothingDoNotRaiseTheRunsMean`, and traced by a developer (a model).

## How it showed

Sixty reachable members that relay nothing join 14 honest nodes. Nodes 8 and 11, both on cable behind NAT, end with 26 and 34 of the 42 blocks. Others came over 80 s late.

## Cause

It is the product's. The push leaves these nodes short, and the pull's budget refuses them the rest.

1. Nearly all of their push comes from three relays, which also push to the hostile members and run into their bound (`drop_upload_bound`, 5,000 to 9,600 times each).
   In the first 97 s the two were pushed about 7,400 shreds each, and the reachable honest nodes 15,000 to 22,000.
2. A holder shares its budget evenly among the subnets that ask, and 59 of those are hostile. They got 90% of the chunks that honest nodes sent.
   The three relays answer `Busy` for want of budget (`drop_pull_budget`), never of uplink. An even share is less than the two nodes lack, so they fall further behind.
3. `demand` would raise what a block earns where askers outnumber servers, but it counts every reachable member that is not suspect as a server, whether or not it ever serves.

| run | late or lacking, of the honest nodes | run's mean |
| --- | --- | --- |
| unchanged | 10 late and 10 lacking, all at nodes 8 and 11 | 7.06 |
| the hostile members ask only for what they lack themselves | 2 late and 1 lacking | 6.69 |
| holders exempt the honest askers from the budget | none | 7.07 |

The last row is an experiment and no fix: it was told who is honest. It shows that the budget is the cause, and that serving these nodes costs next to nothing.

## Fix

Proposed, and not tried: keep a part of the budget for askers that have lately delivered verified data to the holder. A member that does no work cannot draw on it.
A node behind a hard NAT may have had little chance to work, so that may not be enough for node 8. The other way is to count only members that have served as servers in `demand`.
That puts delivery first, but raises the run's mean, which is [over its bound already](members-that-relay-nothing.md).

## Test

`SHOW_KNOWN_BUGS=1 go test ./internal/lab/faults -run MembersThatRelayNothingDoNotRaiseTheRunsMean/59` shows it. The test expects only `run_mean`, so it will not tell when this bug has gone.
I know of no random schedule that shows it, so `open_test.go` has no seed for it.

## Other options, and wrong guesses

My first exemption went by address, and left node 8 starving. The lab gives a node behind a hard NAT another outside address, so the exemption had missed it.

## Cost

None yet.
