# A field that had come back could be dropped just after its hold ended

**Found by** reading [the fix for returned fields](returned-field-was-dropped.md). A member that lists the field in `@Retired` drops it until it hears that the hold has ended.

**Cause.** A census did not count a member that started, or returned under a new lease, after its question. Nor one that was still inside `table(...)`. And `--allow` asked nobody.

**Fix.** Before it drops anything, such a member raises a count in the field's mark (`Arrival`). A census ends the hold only if the count is what it was before the members were listed, and otherwise asks again.
Any later rise will do for a member, so many that start together write once. A table counts from its first read of the entry. `--allow` asks for the members that drop the field, and is refused if there is one.
Reading the entry at each drop would be simpler, but would make every write of a removal need the entry's shard.

**Left.** Members of 0.10.0 neither raise the count nor look at it, and those of 0.9.1 always drop.

**Tests.** `DeployTableTest.noCensusAllowsAFieldThatAMemberHasBegunToDropMeanwhile` and `SchemaCommandsTest.noFieldIsAllowedWhileAMemberDropsIt`, which failed before.

**Cost.** One write of the entry for such a start, while the field is held. The mark's kind gains a number, which earlier releases keep.
