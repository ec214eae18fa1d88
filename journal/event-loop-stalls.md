# An event loop that never ends its turn

## The problem

One goroutine owns the core, and the clock stands still during its turn. A timer that sets itself for now therefore
fires for ever, and the node answers nothing. That [happened to a voter](bugs/voter-spins-when-last-peer-leaves.md), and may be why
[a validator went silent](bugs/validator-silent-after-a-pause.md). The second left no trace at all.

## Options

| option | verdict |
| --- | --- |
| Fire only the timers that were due when the turn began. | Not built. `Flush` and the simulator both call again while a timer is due, so the loop only moves up a level. It also changes the order of all work that is put off with a zero delay. |
| Let each timer fire once at an instant. | Not built. It misses a loop that makes a new timer each time, and delays honest timers that fire twice. |
| Panic. | It would show the cause, and take a validator down for a bug that it can live with. |
| After 4,096 firings at one instant, no timer can be set for under 1 ms. | Chosen. It is in `Timer.Reset`, so it ends the loop under every driver, and changes nothing below the bound. The node counts `timer_loops`, and logs the name of one such timer's function. |

Writing the test showed a second way into such a loop: `Reset(env.Never)` overflowed, and fired at once. It now saturates. No caller is known to pass that.

### A false alarm

The record of the final code failed on seed 820002, since a node logged that the timer of a paced stripe kept firing. By our reading that timer cannot loop: it sets itself for now at most once.
But a relay has one for each stripe and member, a wide block has thousands, and all are brought forward together when the downlinks turn out faster. We did not reproduce that on nodes.
The guard had counted width for depth. It now counts rounds, each of the timers that the round before has set, and only the firings after the eighth. A test with 10,000 such timers fails without that.
Raising the bound would only have moved the alarm, and counting rounds alone would let a loop that doubles fill the memory first.

## The watchdog

A loop can also stall in the application's judge, or on a lock. A second goroutine looks every 2 s whether the same turn is
still running, and logs all stacks after five such looks. Comparing times would have been simpler, but a process that is
paused in mid-turn would then report a stall at each wake. The loop pays two atomic additions a turn.
