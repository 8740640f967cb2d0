# A build was refused by its own entry

A table's entry holds each left-out field's default as text. A default of `Set.of` or `Map.of` was written in its JVM's order, which differs at each start, so `table(...)` refused
6 of 8 later processes of the same build. Such a default is now written in one order. `UnorderedDefaultsTest` fails without that.
