# `deploy/roll` evicted a sound server after one slow sync

**Found by** a model's reading, in a test of the servers. No release had it.

**Cause.** The script evicted any unready pod at once, and the disruption budget allows that. Since [one slow sync](hung-disk-stays-ready.md) makes a server unready for 5 s, a second one could restart while the first caught up.

**Fix.** A pod must have been unready at 15 looks in a row, which take about 30 s. The first fix went by the clock, and noted no pod behind one that it evicted, so a single bad look could count for the whole time; it also failed `DeployTest`. One whose disk stalls for longer is still evicted.

**Cost.** A broken pod is replaced 30 s later.

**Test.** `RollEvictsServerAfterOneSlowSync`, with a stand-in for `kubectl`, failed without the fix. `deploy/check` was not run.
