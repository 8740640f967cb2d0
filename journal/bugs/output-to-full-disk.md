# A command exited with 0 though its output was cut

**Found by** a model-run test of the operator's tools, with `OutputToFullDiskExitsZero`. `keys` and `get --json` wrote to a full disk.

**Cause.** `PrintWriter` and `PrintStream` swallow errors, and nothing asked them.

**Fix.** After every command, both are asked. The exit status is then 1, and the message says that any change stays.

**Cost.** A command whose reader has closed the pipe, as `head` does, now exits with 1.

**Test.** `CheckedAnswersTest.outputThatCannotBeWrittenIsAnError`, which failed before the fix.
