# A restart lost the quotes of a seal, and a 13th seal had none

**Found by** a tester (a model), with the acceptance script `restart-loses-the-quotes-of-a-seal`.

**How it showed.** With the trusted nodes down, a joiner took a thief's block among honest peers that had restarted. The same followed for a key with twelve later seals, and for trusted nodes whose clocks were set back.

**Cause.** Quotes were only in memory, a list was one datagram, and its date came from the wall clock of the present run.

**Fix.** Quotes and a trusted node's last date are stored. Seals beyond the list are signed in pages by ranges of keys, each of which proves a seal or its absence.

**Cost.** A new question, two fields, and the file `trusted.log`. A joiner gets up to 32 pages from each of about 40 answers, so with thousands of seals it may miss some. Among thieves alone nothing helps: those runs look like an honest network whose trusted nodes are down, so `TestAJoinerThatHearsOnlyThievesTakesNoForgedBlock` and `TestAJoinerThatHearsOnlyOldQuotesTakesNoWithdrawnSeal` still fail as expected.

**Test.** `TestQuotes_OutliveARestart` and `TestQuotes_LaterPagesBeatAWithdrawnSeal`.
