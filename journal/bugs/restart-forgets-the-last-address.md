# A restart forgot the only address that was left

**Found by** the random schedules with moved addresses: 32296a, 33385a, 61000820a and 62000565a.

## How it showed

No bootstrap node was in reach, and one of two nodes had moved. The one that knew the other's address restarted, and neither called. Blocks were up to 15 s under way.

## Cause

Both lists on disk make quorums. So they take only nodes that claim to be dialable, and are written only after a quorum.

## Fix

The overlay already kept 128 acquaintances, which it calls when it is deserted. They now outlast a restart, in a file of their own, with the addresses of all present sessions.
A node that has just restarted, and has under eight contacts that answer, counts as deserted.

## Test

`TestARestartKeepsTheAddressOfAPeerThatWasMetOnlyBriefly`, `TestANodeThatRemembersNoPeerCallsThoseThatItHasMet`, and the schedules in `TestSchedulesInWhichARestartOnceForgotAnAddress`.

## Other options, and wrong guesses

Putting the addresses among the lost peers would have them dialed more often. But those go into the `peers` file, and so into a quorum, and each start waits 5 s for a dead one.
We first had every restart wait 3 s before the calls. In 33385a the node runs for only 3 s. With no remembered peer there is nobody to wait for, so it now calls at once.
62000810a, which was listed with these, fails as before. It is not traced.

## Cost

In a network of under nine nodes, each restart sends up to four rounds of two Hellos to dead addresses.
A crash still forgets what a node has met since it last wrote the file, which is five minutes at most. The simulator writes it at every stop, and so does not show that.
