# An update that takes over 320 ms never succeeded on a key that others kept writing

A model-run test of the core found it, and `SlowUpdateStarves` showed it. A value of 200 kB gets five deposits a second. An `update` whose code takes 400 ms ran 25 times, and ended as not applied after its timeout of 10 s. Its message blames "other calls in this process". No answer is wrong.

## Cause

A reservation lasts `Tuning.LONGEST_RESERVATION_NANOS` at most. Then a waiting write passes, and the update's result conflicts, on every try.

## Fixes that were weighed

| Fix | Why not |
|---|---|
| A longer reservation for large values | It only moves the limit. An update that is slower still, or whose process freezes, holds the key's other writes for that much longer. `Dispatcher.reserve` also turns away a queued update with less than twice the length left, so one slow caller would fail those with short timeouts |
| The caller extends its reservation while its code runs, as `ExtendLoan` does for a loan | This is the sound one. It needs a new message, and so a new level of the protocol |

## Fix

The second was built, as `KeepReserved`. Only an update whose last run returned after over 20 ms sends it, and only for twice that run's time. To extend every run would let a lambda that hangs hold the key.
Such an update runs aside, since the engine must be free to send. A caller that freezes holds the key for 320 ms, as before. An owner of 0.7.2 is not sent the message.

The program's update then took 1.0 s and two runs. It passed three times and was deleted. The test is `SlowCodeTest.aSlowUpdateCommitsOnItsSecondRunThoughOthersKeepWriting`.
