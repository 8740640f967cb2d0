# A `transient` helper fails a swap

**Open.** Found by a model-run test of the fixes to values. An encrypted field beside a `transient` mapper failed `compareAndSet`. A `transient` cache made a swap of an equal value return false. It is new in 0.7.1, and kept because the old bug deleted data.

**Cause.** `ExcusedState` compares excused fields whether or not they are stored.

**A way, not tried.** Compare only those whose change alters the encoding.

**Test.** The program `TransientHelperFailsSwap`, which is expected to fail.
