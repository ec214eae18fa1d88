# One relay could invent all of a block's receipts

**Found by** an earlier review (a model).

## How it showed

A producer behind sentries, or behind NAT with few contacts, took one contact's word for three replicas.

## Cause

Relayed receipts are not signed, and signatures would not help, since keys are free.

## Fix

Receipts must have come from two peers, unless no other contact answers. An honest one sends only true receipts, so one liar no longer confirms a block of which there is no honest copy.

## Test

`TestOneRelayCannotConfirmABlockWhileAnotherContactAnswers`.

## Other options, and wrong guesses

The first version asked that of sentries too. The tester of the core (a model) then found that one sentry which did not list the key, or ran the last release with a full disk, stopped all confirmations. Sentries are chosen by the operator, and one of them is already the whole quorum, so their word is taken. `TestASentryThatDoesNotListAKeyHoldsUpNoConfirmation` shows it.

What remains cannot be closed by any rule: a node whose only contact is hostile sees just what it would see of an honest network, since that contact can play every other node. `TestAnOnlyContactCannotInventReceipts` is expected to fail.

## Cost

A producer with two contacts waits for the slower one, and for a dead one until it is suspect.

## How it ended

Relayed receipts now count only if they came through two peers, or through one that the operator named as a sentry or bootstrap node. Otherwise the block stays pending, with a note. I had taken "cannot tell" to mean "must confirm", but not confirming is always true.

What is left: the operator's own sentry can lie. Take a run in which it relays three true receipts, and one in which it has made three keys and kept the block to itself. A validator speaks to nobody else, so it gets the same bytes in both, and the first must be confirmed. `TestAnOnlyContactCannotInventReceipts` and `TestReceiptsThroughOnePeerCountIfTheOperatorNamedIt` show the two sides.

## Attempts to break that

A reviewer (a model) tried these.

- **An unnamed liar beside an honest bootstrap node: it worked.** The liar gave the bootstrap node its one true receipt, which was passed on. Any receipt through a named relay made all relayed ones count, so the block was confirmed with no honest copy. A named relay now vouches only for what it relayed (`TestANamedRelayDoesNotVouchForAnotherRelaysReceipts`).
- **Several sentries.** The argument assumes one, but any of them is believed after 400 ms, however many there are. It extends: an honest sentry that is slow looks like one whose disk is full, and that must not stop confirmations. A longer wait would only narrow the case.
- **A lying bootstrap node.** The argument does not cover it. A producer could stay pending, as it does for any other relay, and 92772d5 did while a second contact answered. Trusting it is a choice, which lets a small network confirm through its one reachable node.
- **The lying sentry had no test left.** `TestABlockThatALyingSentryConfirmedSpreadsThroughTheNextSentry` shows that the block spreads later, if its producer's disk lasts.

## The last contact that answers

An independent tester (a model) pointed out that silence was enough: once a producer's other contacts were suspect, its bootstrap node could invent every receipt.
Its word alone now counts only if the producer's memory has had no other reachable node in this run. The cost is that such a producer's publishes stay pending until a second reachable node is back.
Sentries stay trusted, since needing two would stop every publish while one is down.

`TestABootstrapNodeThatIsTheLastContactLeftCannotInventReceipts` and `TestABootstrapNodesWordCountsOnceAnotherContactHasTheBlock` replace two tests that pinned the old rule.
`TestReceiptsThroughOnePeerCountIfTheOperatorNamedIt` now has a network with one reachable node.

## Why a named relay is beyond a fix

**Open.** `TestARelayThatTheOperatorNamedCannotInventReceipts` is expected to fail, for a sentry and for the only reachable node.

All of the producer's datagrams go through the relay. In one run the relay is honest, and two more nodes behind it save the block. In the other it runs those two nodes itself, under keys that it has made, and drops their disks.
The producer gets the same bytes at the same times. The first run must confirm, or no validator with one sentry could publish, nor any network with one reachable node. So the second does.

| way out | why it fails |
| --- | --- |
| Signed receipts, or proofs of storage | The relay has the keys and the block. |
| Receipts only from listed keys | A network may list one key, and replicas need not be listed. |
| Need two sentries, if there are several | The liar's fellow may be down, and that must stop no publish. If it is up, it fetches the block itself, so there is an honest copy. |
