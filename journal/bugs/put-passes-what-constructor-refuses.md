# `put` replaced a sound value with one that no build reads

**Found by** a model's reading of [the check by the entry](put-takes-wrong-type.md). `PutPassesWhatConstructorRefuses` shows it.

**Cause.** The commands have no classes, and an entry cannot say what a constructor or a deserializer demands.

**Fix.** `put`, `import` and `restore-key` also have a member that uses the table decode the value. It is refused if all such members fail. That covers required fields, dates, patterns and sets with no rule for any of them, and Protocol Buffers too.
We had rejected this since a repair is often made while no member runs, and an import would send each line twice. The first is no reason to leave the other repairs unchecked, and the second is only a cost.

**Left.** With no such member of 0.11.0 running, only the entry is asked. An application's own codec is not tried, since its decoding could count as a read in part and stop that member's writes.

**Test.** `SchemaCommandsTest.putAndImportWriteNothingThatNoRunningBuildReads`, which failed before.

**Cost.** Each command asks every member once whether it has the table, and waits 1 s for one of an earlier release and 5 s for a silent one. One member decodes all of an import's lines, 1,000 at a time. Refused lines go to every member that has the table.
A value that only a build which is not running can read is refused.
