# Pages that waited for their callbacks filled the heap

Found by a model-run test of limits. In `WaitingPagesExhaustHeap` a service with slow callbacks asked for 100 MB of pages a second, and ended with `OutOfMemoryError`.

**Cause.** An answer's bytes were counted only if it was a single value, and a query took no room in its lane.

**Fix.** The pages of queries and of scans count as answers, and a query of values reserves a page's likely size before it starts.

**Cost.** Such queries wait, and then time out, while earlier answers fill their share of the heap.

**Test.** `IndexTypesTest.pagesThatWaitForTheirCallbacksHoldFurtherOnesBack` fails on 0.12.0.
