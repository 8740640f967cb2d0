# `failFast` fails a slow command

**Open.** Found by a model-run test of the fixes to the engine. A command that ran for 3.3 s never committed, and one of 4.5 s was failed as not returning. It is new in 0.7.1, and kept because the jam that it mends needs no slow function.

**Cause.** `Router.send` gives each copy 3 s in which to start, and the owner takes that for the job's whole life.

**A way, not tried.** Send the time to start and the time to end apart.

**Test.** The program `FailFastFailsSlowCommand`, which is expected to fail.
