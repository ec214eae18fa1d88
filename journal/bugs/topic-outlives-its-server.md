# A topic could not be left after the API had restarted

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

After a second `serve.Start`, `DELETE` said that the Go program had subscribed.

## Cause

`Server.Close` left its topics open, and the next server took them for the program's.

## Fix

The next server takes them over: it closes them and subscribes again, with its own judges.

The first fix closed them in `Server.Close`. A tester found that SIGTERM then took 20 s in place of 10, since the node waited for those posts before it waited for the others. The second kept them in a global table, and another tester found that it kept closed nodes in memory: `TestAReleasedSetDoesNotOutliveItsNode`.

## Test

`TestASecondServerCanLeaveTheTopicsOfTheFirst`, which failed before.

## Cost

Messages can be missed while a second server starts.
