# An old owner's refusal ignored a new argument

**Found by** a model-run test of the clients, with `OldOwnerRefusesNewArgument`. An old owner priced an order without its new `coupon`, and its "not enough gold" was the order's outcome for good.

**Cause.** A JSON argument's unknown fields were checked after the code had run, and so not if it threw.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. The argument is checked first, and the caller runs the command.

**Cost.** An old owner no longer runs a command that only stores such an argument, which costs that call a round trip.

**Test.** `UnknownFieldsTest.noCodeRunsOnAnArgumentThatHasOne`, which failed on 0.6.0.
