# No guess about copies, and a hold on new fields

## The problem

0.8.0 [guessed](added-fields.md) whether an object was a copy of one that had been read in part: by the parts that they shared, by a list of classes that have no such parts, and by what an argument's JSON lacked. Each of these got through:

| What an old build did | What happened |
|---|---|
| Rebuilt a purse with a new name, and had a command remove the original | 500 gems were lost (`RebuiltCopyLosesNewField`) |
| Copied the numbers over an existing value with `update` | The copy was stored without the field |
| Had the command remove the original first | It was handed to the new build, which removed it. The copy could then be refused |
| Passed a message of Protocol Buffers to a command that stores its argument | The new build ran it, and `gold: 1 title: "Countess"` became `gold: 2` |
| Retried a `put` that had been applied, after a read in part | It was told that nothing had changed (`RetryAfterPartialReadIsRefused`) |

No better guess exists. `new Purse(ada.gold())` and a sign-up's `new Purse(70)` are the same write. So one of three things must go: old builds read every key; old builds store what they like in other keys; the new build sets its field beside them.

## Options

| What goes | Verdict |
|---|---|
| The read: `get` throws for a value with an unknown field | The simplest by far. It has no state, suits every codec, and also stops copies through another type or process. But one canary that honours a guild makes that guild unreadable for the rest of the fleet. A command that returns its value would fail too, and so would services that read with a narrower class today |
| The read or the write, whichever a process tries second | Sound, but which calls fail would depend on the first call after each start |
| The other writes, as in 0.7.2 | Sound, and an outage that one canary can cause |
| The setting of the field | Existing features never fail, and the mistake shows at the canary before any data has the field. It does nothing after a rollback |
| **The setting of the field, and after a rollback the other writes** | Chosen |

The first two were judged by argument. The first was [built later](limits-of-deploys.md#failing-a-read-in-part).

## What keeps the data

Three rules, each of which one process decides from what it knows itself.

1. **A process that was shown a type in part stores none of it** (`OutdatedTypes`). That is the rule of 0.7.2. Registered procedures are excused: any member may run them, so they can rest only on their keys and argument, and both are whole.
   An operator's `--retire` ends it for that field. So does an entry which shows that the field was only unset.
2. **An argument that can hold a stored class goes only to a build with the same fields in it** (`Terms.argument`). The call carries a digest of them. Granting an item and replacing one look alike, so both are now refused on a key with an unknown field, where 0.8.0 let the grant pass.
3. **A newer build keeps what the caller has missed** (`Terms.unseen`). The call names the fields that its process was not shown. Whatever they held in the call's keys must still be there afterwards.
   Without this, the hand-over removes an original that an old owner of 0.7.2 would have kept. Giving such a caller no hand-over at all is one line, but nearly every process reads, so procedures would fail after each rollback.

A member before 0.9.0 can check neither of the last two, so it is sent a call that names no procedure, and returns it. Its own calls carry no digest, and are returned to it likewise.

Under a request id, the refusal of rule 1 is thrown by the write's code. The owner looks for a receipt first, so a retry gets its first outcome.

What remains is what 0.7.2 had too: numbers that go into another type or process, while a new build removes the original.

## What keeps old builds available

The entry *holds* a field from the write that adds it. A write that would set it starts a `Census`: the coordinator lists the members that have a lease, and each is asked whether it has opened the table without the field.
Only if all say no is the hold taken out of the entry, and only then does the write run.

| How to know which builds use the table | Verdict |
|---|---|
| Members list themselves in the entry, or in keys beside it | Each start is a write that all watch, and the dead need pruning |
| Each lease names its member's tables and builds | A new log step and state at the coordinator, and `table(...)` would wait for it |
| Ask at each write | A paused member or an absent coordinator would stop a field that has been in use for years |
| **Ask until all have it, and record that once** | Chosen. Nothing is sent unless a write wants the field. The member that lacked it is asked first, so among 1,000 simulated members a further refusal costs one question, and none to the coordinator |

An old member that starts during the census, or returns after its lease has ended, is not counted. 0.8.0 took that to need a barrier. It does not: such a member is the same as one that starts a second later, which is a rollback, and the three rules cover that.
For the same reason it is harmless that a member of 0.8.0 drops the holds when it adds to the entry.

## Figures

Three old processes with 12 threads played on 300 keys for 4 s in each phase, beside one new process that tried to set its field in 30. All shared 4 cores with the servers. These are the sums of three runs. Gold and fame were right in each.

| The old processes' calls that were refused | Reads | Commands and transfers | Lambdas |
|---|---|---|---|
| Beside the canary, whose 90 writes of the field were refused | 0 of 6,050 | 0 of 12,283 | 0 of 6,227 |
| After a rollback, with the field set in 30 keys | 0 of 5,493 | 0 of 11,049 | 5,393 of 5,437 |
| After `--retire`, with no restart | 0 of 7,491 | 0 of 15,094 | 0 of 7,445 |

The second row is the price: 0.8.0 refused lambdas only on the keys that had the field. Tables with no entry pay it in a forward deploy too, until the old processes are replaced, since they have no hold and no `--retire`.
An entry for Protocol Buffers would mend that. What the checks add to an ordinary write was not measured.

## Earlier programs

`ClaimedMailDuplicatesNewField`, `UnknownFieldsLost` and the two programs above set the field while an old member runs, so they now end at that refusal. Each passes once the new build opens the table first.
`AddedFieldTest`, `UnknownFieldsTest` and `ProtobufCodecTest` have the five cases, and fail on 0.8.0.

## What a model-run test found

| Find | Fix |
|---|---|
| A procedure gave the original a second to live where it could not remove it, and the unseen field was lost | What a caller has missed must live at least as long as before. An old build that has missed something does not set an expiry unseen either |
| A procedure was refused for an added `Set.copyOf`, which each JVM writes in another order | Contents are compared without the order of a hashed set or map |
| A last place in an object that is stored as an array was not held, could not be unset or retired, and was not kept for a caller that had missed it | It is treated as a field. Retiring one that is not the last stores its default |
| A hold missed a field under an external type id, or in a map entry | Where a field's place is not known, any field of its name counts |
| The new build had another name for the message, found no missed field, and removed the original | A name that it lacks stands for that number in every message. It also looks inside an `Any`, where it had compared the whole value |
| A caller on 0.8.0 sends no terms, which was taken for "missed nothing" | Its call is returned to it if it removes a value or an added field. Returning every change of one would move hot keys all through an upgrade, so a procedure that overwrites one still runs. So does one that removes a nested field which no entry lists as added |
| An old member read an unset field before its watch had shown the entry, and its puts were refused: for good, if two classes had the name | Such a write goes to the engine, which reads the entry first. A missed field is noted with its class |
| Beside a member of 0.8.0, each held write waited a second for its answer | Only the first does |
| A retry after `--retire` gets its first result, which counts as a read in part again (`RetryUndoesRetirement`) | A response does not say how old its receipt is. So the member then reads the entry, and a field that is still held after its retirement is excused. Its writes are refused only during that read. The entry that it already has may be older than the result, and so proves nothing |
| A result was booked as a read of the first table with its class, so retiring the field in the second ended nothing | The number of spaces after a result says which key keeps it |

## Wrong guesses

- A value that decoding only adds to, such as a padded list, first outdated nothing. 0.7.2 refused its copies, and `ReproductionTest` said so. One that is only put in another order outdates nothing, since the program has seen all of it.
- A missed field was first excused if any class had its name and content as unset. A hero's `level` of 0 would have excused a pet's.
- A thread's note of its last read kept a class loader alive, which `GeneratedModelsTest` caught.
