# A repair set a held field

**Found by** a model-run test of the operator's tools, with `RepairSetsHeldField`. After the manual's rollback, `restore-key` to a time when the new build ran brought its field back. One read of that key then stopped all of an old instance's writes. `put` and `import` did the same.

**Cause.** The hold was checked only where a JSON table's own write ran. The commands write bytes and had a check of their own, which never looked at holds. `History.restore` had none.

**Fix.** All four go through `RepairCheck`, which asks `HeldFields` the same question as any write. If a held field would be set, it takes the same census of the members, so a finished deploy needs no `--allow`. A dry run asks too, and leaves the hold.
An import reads the entry again every second. `put` and a restore also replace no table's entry that can be read, since that would drop its holds and forms.

Always refusing was simpler, but a field that no write has set is held for ever, so the import that fills a new field would have failed after every deploy. The census alone is too little: after a rollback no instance may be running at that moment.
A service's write shows that a build with the field runs, and a command's does not. So a command cannot set a retired field until such a build has started again.

**Cost.** On a table that is opened with `Codecs.bytes()`, `History.restore` reads the entry, and so needs its shard or its owner. At first it did so on every table, which `RestoreNeedsEntrysShard` showed to spread one shard's outage; a service now uses the entry that it has. An import compares no line with its key's value, so it refuses a held field even for a key that has it.

**Test.** `SchemaCommandsTest.noRepairSetsAFieldThatARollbackHasGivenUp` and `putReplacesNoEntryThatCanBeRead`.
