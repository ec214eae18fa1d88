# Sentries filled their validator's downlink with copies of each vote

**Found by** the tester of the core (a model).

## How it showed

Three sentries, a validator on 10 Mbit/s, and 3,000 votes a second. Its blocks took 2.5 s at the median, where they took 0.65 s with one sentry.

## Cause

Each sentry pushed every vote, and took 70% of the downlink for its own share.

## Fix

The validator's polls give each sentry a part of the votes. Where a copy from each does not fit, a sentry pushes only its part. The blocks now take 0.64 s.

## Test

`TestSentriesTogetherKeepWithinTheirValidatorsDownlink`.

## Other options, and wrong guesses

Dividing the share among the sentries, with each dropping at random, still filled the link, and blocks took 1.9 s. Leaving the new field out when it is zero would have made the message impossible to extend.

## Cost

VoteTally grows by two bytes, which older nodes skip and count in `skipped_fields`. An older sentry pushes everything. A validator polls all its sentries. When one dies, its part comes through recovery until the next polls.
