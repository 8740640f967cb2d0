# A small skew kept a runner that was an hour behind

**Found by** a model-run test, as `SmallSkewKeepsSlowRunner`.

**How it showed.** With the leading coordinator 0.2 s ahead, none of 40 timers ran beside a healthy member.

**Cause.** Every member over 50 ms behind was equally unfit, and a sector passed only to a fit one.

**Fix.** Unfitness has grades, each for eight times the lag, and a sector passes to a better grade. See [the design](../overload/reach.md).

**Test.** `UnfitMemberTest.ofTwoClocksThatAreBehindTheBetterOneRunsTheTimers`, which fails without the fix.

**Cost.** None. It needs the coordinator and both members at 0.11.0.
