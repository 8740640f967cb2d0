# An update that takes over 320 ms never succeeds on a key that others keep writing

Open. A model-run test of the core found it, and `SlowUpdateStarves` shows it. A value of 200 kB gets five deposits a second. An `update` whose code takes 400 ms ran 25 times, and ended as not applied after its timeout of 10 s. Its message blames "other calls in this process". No answer is wrong.

## Cause

A reservation lasts `Tuning.LONGEST_RESERVATION_NANOS` at most. Then a waiting write passes, and the update's result conflicts, on every try.

## Fixes that were weighed

None was built.

| Fix | Why not |
|---|---|
| A longer reservation for large values | It only moves the limit. An update that is slower still, or whose process freezes, holds the key's other writes for that much longer. `Dispatcher.reserve` also turns away a queued update with less than twice the length left, so one slow caller would fail those with short timeouts |
| The caller extends its reservation while its code runs, as `ExtendLoan` does for a loan | This is the sound one. It needs a new message, and so a new level of the protocol |

The guide's table of limits has the 320 ms. A registered command runs at the owner, and needs no reservation.
