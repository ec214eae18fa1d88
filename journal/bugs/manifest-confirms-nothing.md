# The Kubernetes manifest confirmed nothing

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Three pods cannot give three confirmations. And the advice on Secrets gave every pod one key.

## Cause

The manifest was only ever run with `confirmations = 2`.

## Fix

It has five pods, and the manual mounts one entry of the Secret for each.

## Test

`TestThePodsConfirmAPublishWhileOneIsReplaced`, which failed before. It has not run on a cluster.

## Cost

Two more pods.
