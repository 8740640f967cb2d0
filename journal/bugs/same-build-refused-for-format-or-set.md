# The same build was refused for a format's default, or a linked default set

**Found by** a model-run test of 0.11.0's clients, with `DefaultingFormatRefusesRestart` and `LinkedDefaultRefusesRestart`. No release had the second.

**Cause.** The JDK prints a `DateTimeFormatter`'s `parseDefaulting` with an identity hash, and that text was in the form. And [a default's order](reordered-default.md) was recorded for a `LinkedHashSet` that copies a `Set.of`, whose order differs in each JVM.

**Fix.** What the format reads from its own text for one fixed time takes the hash's place, so a changed default still shows. A default that holds a set has no recorded order.

**Tests.** Two cases in `FormsTest`'s admitted list, which failed before, and one in the refused list.

**Cost.** A table with such a format needs one `schema --accept` at the upgrade, since its stored form has a hash. A linked default set's new order goes unnoticed behind a serializer.
