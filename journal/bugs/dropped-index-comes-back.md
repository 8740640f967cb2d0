# A member's rebuild brought a dropped index back

Found by model-run tests of the [fix for raw JSON](index-read-raw-json.md), which caused both. In `DroppedIndexComesBack` a member created a new definition on the strength of a listing from before the drop. In `RetriedDropLeavesIndex` a member's doing so made the retry of an unfinished drop do nothing.

**Cause.** Nothing told a user's `create` or `drop` from a member's replacing one definition by another.

**Fix.** A user's settings are marked. A member lists the settings again after it has created a definition, and takes that back if a user has dropped the index meanwhile. A retry gives way only to a user's later call.

**What is left.** The index can exist again for the few milliseconds between those two steps, and for good if that member dies in them.

**Cost.** One more listing for each rebuild.

**Tests.** `OpenIndexTest.anIndexThatIsDroppedAsItsReplacementIsCreatedStaysDropped` and `RetriedDropTest`.
