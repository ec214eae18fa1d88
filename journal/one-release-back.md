# One release back

**The problem.** The wire promised a shared network to every release of version 3. A review, by a model, counted about 350 lines and ten known issues that existed only for older peers.
Nobody tested those mixtures with real binaries beyond the last release.

| option | cost | |
| --- | --- | --- |
| Keep the promise | The branches stay, and each new feature meets all of them. | No. |
| Wire version 4 | All nodes stop together once. | No: a live chain cannot. |
| Refuse peers that lack an ability of `977975b4` | Operators upgrade through that release. | Taken. |

The floor is a literal, `wire.Oldest`, and not `wire.Own`: this build's abilities grow, and would shut out the very release that it must meet.
A caller refuses at the Welcome and sends no Finish. A responder learns the abilities only from the Finish, so the old caller believes in a session until its first Data is reset. Only the new node can have a note.
The retired type `0x4b` stays among the abilities, since `977975b4` takes a peer without it for an older one when it restarts.

**Deleted with it:** the plain push of listed blocks and the rule that a quarter of old contacts turns lists off, the 15 further places of a service, the checks for arrival reports and streams,
the unauthenticated copy of a Hello's flags, the defaults of 17 fields that `977975b4` always sends, and an excuse in the record's checker.

**A wrong guess.** The review listed about 20 lines around `wire.NewPorts`. They also serve firewalls that pass no dial-back from a new port, so only their comments changed.
The audit keeps its allowance for releases that only name a sibling, since it still runs those alone to check that their folders open.
