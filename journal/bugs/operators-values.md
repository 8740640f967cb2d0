# `put` and `import` stored what the game could not use

**Found by** model-run tests of the manual's recipes and of suspected losses. `ImportedTimeFreezesPlayer` imported a time with an offset, after which no command could write that player. `ImportTakesTextForNumber` stored "Lovelace" as 5.5 quintillion gold.
`ImportedLotsAreNotFound` stored spellings that no query found. With no member running, a value that a constructor refuses was stored too, which was a known issue.

**Cause.** The commands had a check of their own, which asked a member only whether it could read the bytes, and then stored them as they came. A line's form was gone before any check.

**Fix.** The member now passes them through `OutsideValues`, as HTTP does, and sends back its class's own encoding, which is what is stored. A service's own codec only decodes the value. At first it rewrote it too, and a model-run test of this fix showed that a service which reads only a part then stripped the rest from an unchanged export (`ImportThroughReaderLosesItems`). In outside bytes an offset is only a spelling.
If only a member could check a value and none answers, the command refuses unless it is forced. A line's spelling must suit the table's kind of codec, and `export` now chooses one that does.
`restore-key` puts stored bytes back, so it still asks only whether they can be read.

**Cost.** Each value is encoded once more, and travels back from the member. An earlier export of an `int64` table has `text` lines for numbers whose eight bytes happen to be text, and those now need `--force`. No line shows which it is.
During the roll, a member of 0.12.0 only reads, so the bytes that it passes stay as they came.

**Left.** A line of another declared version is first converted as if it were stored, so it can still teach that member a computed getter's name. That is from reading.

**Tests.** `OperatorsValuesTest`, whose four cases fail without the fix.

A model-run test of the servers and tools then showed on the old code that an import stopped checking once the members that it had first found were replaced (`ImportStopsCheckingAfterDeploy`). The command now looks for members again when the last has gone, and stops if there is none.

That test of the fix found four more, each now with a program. `PutInDeployDropsGivenField`: a canary that had retired a field dropped it from the operator's value. The given JSON now stays if the rewriting would lose a field, and is refused if it also has an offset.
`PutOfFileTakesTextForNumber`: a file of text now counts as text. `RollRefusesRepairOfOwnCodec`: a member of 0.12.0 does not answer for an own codec, so a member is demanded only from level 0.13 on. Only its program tests that.
`SlowCodecStopsImport`: a member that needed over 5 s for a batch was taken for gone. It now answers for as many values as it has done in a second, and is asked for the rest.

A model-run test of declared versions found that a canary whose migration discards a field zeroed it on the way up and down (`ImportBesideCanaryLosesField`). A member now rewrites only values of its own class's version.
