# Indexes that know their fields' types

**The problem.** Nine programs showed an index or a ranking that [disagreed with `get`](../bugs/index-read-raw-json.md). The store makes the entries, so that no writer can forget them, but it has no classes.

## Where the types come from

| Option | Why not, or why |
|---|---|
| Owners attach entries that they make from the decoded value | An old build lacks the new field, and a tool lacks the class. It changes the write path, the log, moves and backups |
| The store reads the table's entry | The entry is a key on one shard, so replicas would apply a change of it at different places in their logs. A table with declared versions had no defaults there |
| Values are rewritten so that every field is stored | An old build drops the field again with its next write |
| **The definition holds what a build's class says, in its name** | A setting already travels with moves and backups. A new name is a new index, so the build in the background, the stamp on PostgreSQL and the drop needed no new code, and neither store changed |

Only the last was built. A field's type comes from a sample that the codec writes, so a mapper that stores an `Instant` as a number gets a number. The default that most subtypes have is stated once, and then the exceptions, since a subtype without the field must stay out.

**Entries of ordinary values kept their bytes,** and a cursor is marked by the index's fields alone. So a cursor goes on across a rebuild.

## Which definition a build uses

A build uses only a definition that says just what its class would, of each field that it has. If the store has none, the member has it built. Once that is ready, the member asks the fleet which definitions the running classes need, and drops the others. While one is still needed it asks again, after 30 s and then ever less often. A tool uses the definition of the running builds.

**The first design was wrong.** To need no such census, it *joined* definitions: a build took a stored one that said all that it would, and otherwise had the union built. It assumed that builds of one version differ in a default only while no value lacks the field, and that an alias never does harm. Within a quarter of an hour, a model-run test showed [four ways](../bugs/joined-definitions.md) in which a definition outlived the class that it was true of. The [patch](../attempts/joined-index-definitions.patch) has it.

A member may create a definition just as a user drops the index. So the settings of a user's calls are marked. The member lists the settings again afterwards, and takes its own back if a user has dropped the index and not created it again.

An index of 0.12.0 says nothing, so any build replaces it, once the cluster's level is 0.13. No step of the log depends on an entry, so nothing has to happen at one place in it. **Queries go on from the old entries until the new ones are ready.** Failing them would have been exact, but would stop searches for half a minute for each ten million keys, in an upgrade that must need no stop.

## Values that await a migration

The store cannot run the function up, and only running it shows whether it touches an indexed field.

| Option | Why not, or why |
|---|---|
| Fail all queries while older values are stored | Exact, but every migration of an indexed table would stop its searches from the deploy to the end of `migrate` |
| Each member checks the whole table before it answers | With 400 members and ten million keys, that is four billion values. An old build's later writes would still pass |
| Try the functions on made-up values | One without a way down has no input, and a function may refuse such values |
| **Try them on stored values, at a bounded rate** | It finds at once a function that changes all values or many, as a new unit or a move does. It can be late for one that changes few |

The sampling's [first form](../bugs/index-check-of-migrations.md) took converted values for proof. A value that is converted already is now taken down again and tried, so every page shows what the function does. A rule with no sampling would need the user to declare which fields a migration changes, or a full pass in each member.

A ranking has the class in its own process, so it converts each older value, and is exact.
