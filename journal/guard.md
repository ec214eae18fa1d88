# A record beside the key

## The problem

Two nodes share a signer. One is cut off for 2 s while the other confirms blocks 2 and 3, and then signs another block 2. Exclusive receipts keep the second from being
confirmed, but the key has still signed twice, and a chain may punish that. No node can know what it has not been shown. Only the signer sees every request.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| Where the rule lives | A wrapper for `crypto.Signer` that reads the signed bytes. | A new interface with the number as an argument. Remote signers would need a new protocol, and would have to trust the argument. |
| When the record is written | After the inner signer answers, under a lock, with the check repeated. | Before, which spends a number on every failure of the signer. Holding the lock while signing would let one hung call stop the standby too. |
| A missing record | An error. `CreateGuard` is a call of its own. | Creating it on demand, which makes a wrong path or an unmounted disk a silent reset. |
| The file | Replaced whole, with a checksum. | A log, in which a cut at a line's end is a valid, older record. |
| What it remembers | The highest number, and digests of the last 2,048 headers. | The last header only. Restoring a lost block signs its header again, and would always have needed a replacement. |

A signature with a full record takes 3.3 ms (`BenchmarkGuard`, real, ext4 on a busy virtual machine). Votes do not touch the record.

## A signature that was never used

The node throws a signature away if it comes after 10 s, if the save fails, or in a crash. It then gives that number to the next draft, which the guard refuses, for good.

- Signing a replacement automatically would undo the guard: the standby's case looks exactly the same.
- Skipping the number leaves a hole, and no later block could be confirmed.
- So the caller decides. The same draft passes as it is, and other bytes need `Replace`.

The chain used to refuse `Replace` for its next number, as there was nothing to replace. It now allows that for a key in an outside signer. Allowing it only after a
refusal was the first idea, but the node forgets that in a restart, and the call that the error names must work.

A lost block's own bytes are signed without the replacement flag, so that no stream reports a conflict. The header can still differ from the first, by its label or beta,
and the guard refuses it. With `Replace` the chain therefore asks plainly first, and sets the flag if the signer says no.

## What it does not do

It cannot notice a record that was rolled back whole. It trusts the replacement flag, so it stops accidents and not a node that has been taken over.
