# Outages are taken for a guard against floods

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

After two outages of 3.5 s that began during blocks, a gigabit downlink was held at 8 to 9 Mbit/s, and after more at 5. No block took over 10 s, and no vote was lost. `f7e2ce67` holds.

In `heedGuard`, a second trip sets a limit that cannot grow for five minutes. That rule stays, since without it a node behind a real guard gets few blocks at all.
