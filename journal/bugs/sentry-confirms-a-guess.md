# A sentry confirmed a guess of its validator's address or ID

**Found by** a tester, a model, with the acceptance script `sentry-confirms-a-guess-of-its-validators-address`.

**Cause.** A node does not dial back a peer that it has a session with, and private peers counted. Reading every use of an ID or address that a peer supplies showed more of the kind:

- A report of a dial-back was passed on to the validator.
- A referral with the validator's ID was not dialed, in a lookup, a search or a crawl. One with its address was answered at once.
- The sentry's claims named a validator that had fallen silent.

**Fix.** What a peer names is looked up by `roster.visible` and `visibleAt`, which leave out private peers. A referral to a private peer's address fails after as long as a silent one. No private peer is reported as silent.

**Cost.** A validator can be sent a dial-back by its own sentry, which it ignores.

**Left.** Whoever can watch the sentry's traffic sees the address. A start's crawl that is referred to the address finds it answering, and so may end sooner.

**Tests.** `TestASentryAnswersAGuessOfItsValidatorLikeAnyOther`, `TestASentryDoesNotReportItsValidatorAsSilent`.
