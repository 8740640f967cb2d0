# Three unfinished `replace`s left two coordinators

**Found by** a model-run test of the servers, with `ThreeReplacesSplitCoordinator`: keys had two owners, and one read stale values.

**Cause.** Each command edited the file at once. After three it listed only empty servers, which began a coordinator of their own.

**Fix.** [The check of the live group](replace-undoes-replace.md) refuses the second command, and leaves the file as it is. Servers that get such a file by hand are stopped as
[retired ones](retired-coordinators.md) are.

**Cost.** None more.

**Test.** `ReplaceCommandTest.noReplacementBeginsWhileTheFileHoldsAnUnfinishedOne`. Without the check the command went ahead, and the test timed out.
