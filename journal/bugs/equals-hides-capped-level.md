# `equals` hid a constructor's change

**Found by** a model-run test of the clients, with `EqualsHidesCappedLevel`. An old build's constructor capped a sword's level from 60 to 50, and its next write stored that.

**Cause.** A plain record asked `equals` whether its constructor had kept each argument, and the item's compared only a serial.

**Fix.** Only the very object, or an equal scalar, counts as kept. Anything else is encoded again and compared.

**Cost.** A plain record whose constructor copies a list, as with `List.copyOf`, pays one encoding at the first reading of each value.

**Test.** `ReproductionTest`'s cases `Slot` and `Entities`, which failed before the fix.
