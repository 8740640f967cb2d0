# In the example, selling one sword removed two

**Found by** a model-run test of the clients, with `ExampleTradeDestroysItem`. The players `eu` and `eu:cy` could buy swords of one name, and whoever held both and sold one lost the other.

**Cause.** `Player.lose` removed every item of that name. Names were meant to be unique, and were not.

**Fix.** It removes one, so nothing rests on unique names. The same test's lead, later shown by `ExampleRoundedRetrySaysReused`, is mended with it: an item's name held the request's time, so a retry with a rounded time had
another argument, and got 422. It now holds only the request's name.

**Test.** `GameServiceTest.sellingOneOfTwoItemsWithOneNameLeavesTheOther` and `aRetryWithARoundedTimeGetsItsFirstAnswer`. The example's tests failed with them before the fix.
