# An import fell silent once its file was read

**Found by** CI, in which `CommandOnServerHostHoldsKeys` waited 60 s for a line of progress with five digits. It did so again in 4 of 18 runs on shared cores.

**How it showed.** An import of 300,000 lines printed `9455 keys so far.`, and then nothing until it had ended.

**Cause.** The loop that reads the file printed the progress. It reads up to 64 MiB ahead, so it was often done after one report. The rest, which takes minutes on a slow store, looked like a hang.

**Fix.** `ImportPump` reports each second, while it takes lines and while it waits for them. The program is unchanged.

**Test.** `ImportOnceTest.progressIsReportedAfterTheWholeFileHasBeenRead`.

**Cost.** None.
