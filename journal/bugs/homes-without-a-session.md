# Two nodes behind NAT stayed without a session

**Found by** a developer (a model), in [2 of 60 simulated runs](../mesh.md). It was listed as open, with no known cause.

## Cause and fix

After a router had given a node another port, its old sessions went on reporting the old one, and their reports outlived them. The node took its NAT for one that cannot be punched.
`300ef063` had already ended that, by counting the reports again when a contact leaves.

## Test

`TestGroupsMendAfterAnyRestartsAndRebindings` fails with the same symptom if that line is taken out. With it, none of 400 seeds of eight random restarts and rebindings left a pair apart after four minutes.
Of 300 seeds of the older test, two miss its limit of seconds, under 1% loss. Those two were not traced.
