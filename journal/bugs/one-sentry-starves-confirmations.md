# A sentry relayed about five confirmations a second

**Found by** the tester of the core (a model).

## How it showed

With fewer sentries than `confirmations` and no fault, 63 signers made 202 of 1,890 blocks in 30 s, and some publishes ended as pending. No counter showed a drop.

## Cause

Relaying a Confirm, and passing each receipt back, were paid from one peer's small budget, with no recourse to the shared one.

## Fix

A private peer has no budget. For others, relaying draws on the shared one too, and a refusal is counted. A receipt is passed back once for each question that the relay has asked, so it needs no budget of its own.

## Test

`TestASentryRelaysReceiptsAtItsValidatorsRate`: the slowest confirmation takes 1.2 s, and took 4.4 s. I had guessed at a limit of 1 s, and set 2 s, since nothing is pushed in that test. On real processes 16 validators now make 2,358 of 2,400 blocks, the slowest in 0.5 s.

## Cost

A private peer can make its sentry answer without limit.
