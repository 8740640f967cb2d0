# A default list's new order went unnoticed behind a serializer

**Found by** reading, and shown by `ReorderedDefaultGoesUnnoticed`: a value that lacked its list of weapons began with a bow instead of a sword.

**Cause.** A form has such a default in any order, since a list that is made from a set has another in each JVM.

**Fix.** The order is a further detail of the form, unless the creator may go through a set or a map. The digest of conversion code already knew that.

**Left.** A creator that passes any collection to the JDK, even in `new ArrayList<>(List.of(...))`, counts as one that may. And no earlier release recorded the order.

**Test.** A case in each of `FormsTest`'s lists. **Cost.** One more fact in the legend of such a payload.
