# A sent command that refused destroyed what it carried

**Found by** a model-run test of the core: `RefusedDeliveryDestroysGold`.

**How it showed.** A command sent 100 gold to a full purse. The gold was gone, and no listing, record or metric showed it.

**Cause.** Every refusal ended its timer.

**Fix.** The run of a sent command names its sender. If it refuses, the owner's same commit files the timer again among the failing ones, due at the end of the year 9999 (`TimerEnds`). So it never runs again, and the stores, backups, moves, `erase` and `cancel` need nothing new.
Letting the runner file it afterwards, as it postpones a failure, was rejected: a crash in between would run the command again. The metric `timers.refused` counts them, and has an alert.

**Tests.** `TimerEndsTest`, `TimersCommandTest`, and the simulation with `--timers`, which now requires each refused command to be kept exactly once.

**Cost.** A game that refuses sent commands as a matter of course collects them on disk until it cancels them. An owner of 0.12.0 is not told the sender, and drops the command as before.
The first fix waited for the cluster's level 0.13. The simulation then lost a refused command in a cluster whose level had yet to rise, and the wait was needless: 0.12.0 takes a kept command for a failing timer.
