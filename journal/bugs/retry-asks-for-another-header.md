# A retry asked its signer for another header, and the key stopped

**Found by** a tester (a model), with the acceptance script `version-3-retry-asks-for-another-header`. The case of the versions was [known](../header-version-3.md#retries-across-the-switch).

**How it showed.** A node was killed while its signer answered. The signer kept its own record, and refused every retry of the same bytes.

**Cause.** A header of version 3 has its parity's root or not, by state that is only in memory. And a retry tried only the versions of the network file and of the key's latest header.

**Fix.** After an error the node asks with the other root too. After a refusal, by a guard or with a status from 400 to 499, it also asks in the other version.
A signer that has merely failed is not asked for that, since it might sign it against the network file. A draft that gets another number begins with the first form again.

Always putting the root in for a signer that is called would have made the header certain. It delays every wide block, and misses a first try on `dfdd41a6`.

**Cost.** A block that the signer really refuses takes up to three calls, and one of 1 MiB or more is coded up to three times.

**Left.** A Go signer with a record of its own must return a `SignedError` for the other version to be tried.

**Tests.** `TestRetry_AsksWithEitherParityRoot`, `TestRetry_FindsTheVersionOfALostFirstHeader` and `TestSigner_TellsARefusalFromAFailure`.
