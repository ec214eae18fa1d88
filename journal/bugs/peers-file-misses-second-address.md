# A majority of the `peers` file was not seen on machines with several addresses

**Found by** a tester (a model), as a lead.

## How it showed

Two of three nodes came back without their stores, and one stayed at `no_quorum`.

## Cause

An entry of the file counted only if the peer's session was at that very address. A peer that called from another of its addresses moved the session there.

## Fix

An entry stands for the node that has shaken hands at its address.

## Test

`TestAPeerCountsAtAnyAddressOfThePeersFileAtWhichItAnswers`, `TestANodeIsFoundAtARememberedAddressThoughItsSessionIsAtAnother`, and the tester's script.

## Other options, and wrong guesses

The same lead had a node ready with half of the reachable nodes. In a rerun its file also held a home that could not tell its reach, and three of those five had answered. A file that has two addresses of one node still counts both against the majority.

## Cost

None.
