# A node refuses the members that it has just given

**Found by** an independent tester (a model), by reading and then on real processes. It came with [sealed keys](../sealed-keys.md), and was never released.

## How it showed

An operator sealed a key in the network file with no end, as the manual suggests for a first step. The chain sealed it at a block.
`GET /v1/members` then had both entries, and a `PUT` of that answer got 400: "its key is retired twice". A chain that reads, changes and sets its members could change them no more.
An entry without a lineage in the file did the same.

## Cause

The rules for one key's entries were written for one list. The members in force join two.

## Fix

A key's entries are not checked against each other if all are in force already.

## Test

`TestTheMembersInForceCanBeSetAgain`
