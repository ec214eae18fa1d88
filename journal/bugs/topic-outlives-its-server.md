# A topic could not be left after the API had restarted

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

After a second `serve.Start`, `DELETE` said that the Go program had subscribed.

## Cause

`Server.Close` left its topics open, and the next server took them for the program's.

## Fix

It closes them, as a failed start does, and the next server subscribes again.

## Test

`TestASecondServerCanLeaveTheTopicsOfTheFirst`, which failed before.

## Cost

Messages between two servers can be missed. A node that stops waits for its last posts before its last votes, and no longer beside them.
