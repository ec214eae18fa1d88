# A hidden validator with a topic gave its address away

**Found by** a tester (a model).

## How it showed

At each start it sent Hellos to all five nodes that were not its sentry.

## Cause

The search for subscribers asks the sentry for contacts. The open roll call took them, and dialed them with no check.

## Fix, test and cost

The gate of [validator-calls-old-peers](validator-calls-old-peers.md), whose test covers it. It also stands before `Recall`, `onLostDialed` and the dial-back of `onCheck`.

With the gate, the case passed 5 runs of 5 on real processes.
