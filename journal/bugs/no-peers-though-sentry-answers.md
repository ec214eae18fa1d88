# A validator said `no_peers` while its sentry answered

**Found by** a tester (a model), as a lead.

## How it showed

Its sentry was cut off and unready. The validator told the operator to check its own addresses and firewall.

## Cause

A start that began because the node was cut off gave that cause until it ended, whoever had answered since.

## Fix

Once a peer answers, the start gives the reasons of any other: here `no_quorum`.

## Test

`TestAValidatorWhoseSentryAnswersButIsNotReadyDoesNotSayThatNobodyAnswers`.

## Cost

None.
