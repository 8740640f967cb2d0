# The scan for a moved field never ended on a large table

**Found by** a model-run test of the fixes to declared versions (`ScanForMovedFieldNeverEnds`, `ScanForMovedFieldOutlastsStart`). A build that had dropped a converting setter timed out on every write, for good, and said that it was ready.

**Cause.** The fix of `DroppedSetterLosesGold` scans the table before it admits such a build. Once `table(...)` had given up waiting, the scan's own reads waited for the verdict that the scan was to give.

**Fix.** A reader of plain bytes needs no verdict. `table(...)` also waits for as long as the scan reads a page every 5 s.

**Cost.** The first instance of such a build starts later by the time of the scan.

**Test.** Only the two programs.
