# An item that hung two handlers stopped the whole feed

**Found by** a model's reading of [the fix for hung handlers](hung-handler-keeps-parts.md).

**Cause.** The second subscription hung on the item that it took from the first, and none was left for the other 15 parts.

**Fix.** A handler that hangs is interrupted once all parts of its call have gone to others, and another subscription offers parts. It then takes those. No call is interrupted that still counts, or while nothing waits.
The beginning of a hang is now logged too, with the warning that its work may follow newer items.

**What is left.** A handler that ignores interrupts, as in a socket's read. The second of two subscriptions must either call it with the item or not, and cannot know whether the item or the first's process was at fault.

**Test.** `WorkerTest.ofOnlyTwoTheFirstIsInterruptedAndHandlesAllOtherParts` failed without the fix. `twoHandlersThatIgnoreInterrupts` is expected to fail.
