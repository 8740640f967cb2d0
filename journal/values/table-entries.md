# The cluster keeps each table's fields

## The problem

A build could judge only the bytes in front of it. Three open programs showed changes that no bytes reveal: a list that an old build takes for a set (`OldSetReordersNewList`), a field
that it takes for its getter's result (`GetterOverwritesNewField`), and a zero that it leaves out and the new build reads as 3 (`OldBuildWritesZeroAsDefault`).

A model-run trial that used 0.7.2 as a studio would found the other half. `leasehold put` stored a field that no build had, and within 4 s all three services refused other players' purchases, with every health check passing.
One canary with a new field failed 2,974 calls in 25 s. The same trial stored the report of `get --json` over a player.

## The design

Each JSON table has one key in `leasehold.schemas`. `table(...)` merges the build's fields into it with a `compareAndSet`, or throws. Lines are only added, so a rollback is never refused.
Decoding never needs the entry: without it more is refused, and nothing reads differently. An old build accepts a new field that holds exactly its first default, and leaves it out.
The entry refuses a later change of that default. Nothing has to be matched or carried. [Another entry](added-fields.md) covers fields that are set.

| Option | Verdict |
|---|---|
| A fingerprint in each value | 0.7.2 would take it for an unknown field. It ends rollbacks and PostgreSQL's `jsonb` view, and makes each read depend on the registry |
| Leave a new field out until it is set, and let its default change | A prototype did, and gave four silent wrong answers |
| Have old builds write the default into every object | Built first. A model-run test broke it in four ways, since a stored default does not read as a missing field does. `pets: null` reached a setter that copies its list, and the new build could no longer read the key. A holder no longer numbered its items. A canary's abandoned default was stamped on values that it had never written |
| **Old builds leave it out, and the default is fixed from then on** | Chosen. A value that no new build has written stays as it is |
| Keep the entries at the coordinator | Not built. A rebuilt coordinator would forget them, and backups would lack them. As a key they need no change to any server |
| A list of paths, as the prototype had | It cannot describe a class that holds itself, which `put` must check at any depth |
| A graph with one node for each class | Wrong once a class that was used in two fields is split: each half would store the other's fields |
| **A graph of pairs of nodes, made anew at each merge** | Chosen |
| Entries for procedures' arguments and results | Not built. A procedure's version already says that its encodings have changed. A result borrows the unset fields that the member's tables know for its classes |
| Let a build read before it is admitted | The prototype did. A build with the wrong default would then show 3 lives for 0, so only a value that encodes back to its own bytes is shown |

`table(...)` throws `CodecException`, which the first read of such a value threw before. `DeployRewritesKnownFields` now ends at that refusal, where a `float` meets a `double`. It passes once it catches that too.

## Retiring a field

The first plan was a flag in the entry, after which old builds drop the field as they write. But the next deploy usually brings that name back, and an old member that has not heard so would drop what the new build has just set.
That needs a lease on the flag. And a canary that still runs would lose confirmed writes silently.

So `schema --retire` changes the values instead, through their owners, and saves each to a file first. No member ever drops a set field. It costs a scan.
The flag that remains only lets a later build add another field of that kind, or this one with another default.

## The risks that the prototype left

| Risk | Settled |
|---|---|
| The entry knows nothing of builds on 0.7.2: a zero that one stores is left out by a class with `@JsonInclude` | Closed. A table's codec that meets such a zero stores the field from then on |
| The same, the other way: a zero that 0.7.2 left out reads as a changed default | **Not closed.** The bytes are those of a value from before the field existed, for which the default is right, and 0.7.2 recorded nothing else. Refusing them would refuse every added field with a default. It needs the default to change before any build with the `@JsonInclude` has opened the table on 0.8.0 |
| A registered procedure copies an object from a static cache | Its writes are checked for objects that were read in part, like any other |
| An old build copies an object with an unset field into a table whose entry lacks it | It is stored without the field, like every older value there, and reads as the default. Accepted |
| A default is found by making blank objects | If that is wrong, a stored constant that an old build leaves out reads as something else. It was wrong, and [has been replaced](defaults.md) |
| The entry's shard is down | A running member needs nothing from it. A new one opens the table after its timeout, and its writes to that table wait, on every shard. That is new, and is the price of the check |
| An old member meets a field before its watch rings | A write that is refused reads the entry once and runs again. An object that was read too early is judged again when it is written. A `get` and a `put` of the result that both fall within that gap are still refused; none was in 36,902 such pairs in three runs |
| 400 members open a new table at once | Half with each build, all in one JVM that shared 4 cores with the servers. The median was 1.0, 1.5 and 1.4 s, and the longest 2.7, 2.9 and 2.3 s. No first call failed |

Two checks rest on less than proof. A build that adds a field and lacks one of the same kind is refused as a possible rename, which costs one annotation if it is none.
A serializer's output has no kind, so a change to or from one passes.
