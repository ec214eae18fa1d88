# A peer's request made an archive keep a rejected block

**Found by** an independent tester (a model).

## How it showed

A stranger asked an archive by hash for a version that every judge had rejected. The archive fetched, saved and confirmed it.

## Cause

The archive read with `Node.Open`. An unknown hash there counts as the application's wish, which starts a search and overrides the judge.

## Fix

`Chain.Explain` says why a block is absent and changes nothing, and `Chain.Lacking` adds the search. The archive reads with `Node.OpenHeld`, which uses the first. The only other caller that passes on an ID from the network is the CometBFT connector, which takes it from the node's own stream.

## Test

`TestARequestStartsNoSearchForARejectedVersion`.

## Other options

Reading only the store would answer "nothing" while a restored archive catches up. It still answers `peer_busy` then.

## Cost

One more method of `Node`. An archive that lacks a version now says so, where it used to go and get it.
