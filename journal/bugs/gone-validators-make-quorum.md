# Validators that had stopped made a quorum for their sentry

**Found by** a tester (a model).

## How it showed

A sentry was cut off and rightly unready. Two of its validators were stopped, and it got ready. A producer behind it that had lost its disk signed a confirmed number again. The same tester had shown this with running validators (`validators-make-sentry-quorum`), which `sentry-readiness` mended.

## Cause

That fix left out the private peers that have a session. A start keeps a peer's answer after its session ends, so the answer began to count then.

## Fix

Private peers are known by their configured keys.

## Test

`TestAValidatorWhoseSessionHasEndedIsNoQuorumEither`.

## Other options, and wrong guesses

None.

## Cost

A key in `private_peers` is no ready peer for its sentry even while it runs as an ordinary node.
