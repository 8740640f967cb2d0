# A stored 0 goes to a neighbouring object

**Open.** Found by a model-run test of the fixes to values. A new build had changed the default of a left-out field. An old build's trade gave a full wand its neighbour's 0, which is new in 0.7.1, and made a spent one full, as before.

**Cause.** `StoredEmpties.isKept` cannot tell which object had the stored field, since the old build's objects are alike.

**A way, not tried.** Refuse the write unless every object of the class, in all of its keys, had the field.

**Test.** The program `TradeCopiesNeighboursZero`, which is expected to fail.
