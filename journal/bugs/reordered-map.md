# A change of order alone was not seen

**Found by** a model-run test of the clients, with `ReorderedMapIsDropped`. A command moved a player to the back of a `LinkedHashMap` without `set`, and returned. A stale `compareAndSet` undid such a move. The manual listed both as a limit.

**Cause.** Both used the comparison of the read-back, which lets a codec write a map in another order.

**Fix.** For these two, order counts between sets or maps that both keep one, unless storing the value would not keep it. An expected `Map.of` has no order although its bytes do, so the caller tells the owner whether its expected value has any.

**Cost.** A swap walks its expected value once more. One that expects a linked set or map in another order is now false.

**Test.** Three tests of `SameValueTest`, which failed on 0.6.0.
