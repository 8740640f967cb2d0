# A new field stops only its own key

This is the design of 0.8.0. Its hand-over remains. Its guesses about copies lost data, and [have been replaced](held-fields.md).

## The problem

[The rule of 0.7](unknown-fields.md) was sound, and was an outage. A process that had read one value with an unknown field wrote nothing of that class until it restarted.

Three old processes played on 300 keys with 12 threads. A canary then wrote all keys, set its new field in 30, and ran for 8 s. All shared 4 cores with the servers. Each column is the sum of three runs, which were not alternated. No value was wrong in any.

| The old processes' calls that were refused | 0.7.2 | Now |
|---|---|---|
| Commands and transfers on the other 270 keys | 47,504 of 48,055 | 0 of 69,965 |
| Lambdas and swaps on those | 50,192 of 50,736 | 0 of 73,593 |
| Commands and transfers on the 30 | 8,167 of 8,245 | 0 of 11,970 |
| Lambdas and swaps on the 30 | 5,517 of 5,572 | 7,525 of 8,331 |

The first two rows are the gain of [the entry](table-entries.md) and of the narrower refusal together, and the third that of the hand-over. The longest call took 49 to 83 ms, against 55 to 82 before.
The last row cannot be helped: `p -> new Player(0)` is both "spend all gold" and "reset the account", and only one of them keeps the gems.

## What a process refuses after it has read a value in part

| Option | Verdict |
|---|---|
| The whole class, as before | The outage |
| The whole class, but only for lambdas, puts and arguments | A prototype. It still refused 200 of 200 lambdas, and needs the restart |
| Refuse the canary's setting of the field while old builds run | A canary could not use its feature, and a rollback still leaves set fields among old builds, so the outage only moves. `StaleCasDeletesNewField` and `ClaimedMailDuplicatesNewField` could not even run |
| Only the very objects | `RenamedPlayerLosesNewField` would store its copy, and fail only at the delete. The sword would exist twice |
| Any value that has any part of one | Adding ada's name to bo's friends would be refused |
| **The very objects, and those of their class that have one of their parts in the same field** | Chosen (`PartialReads`) |

A mark on a constant, such as `List.of()` or a default text, would refuse every write for good. So the value is decoded twice, and what both decodings hold is not marked.
A value that has a marked part in another field is decoded afresh for its readers, or the mark would spread through the heap.

**Alone, this gives something up.** A value that is rebuilt from numbers alone is a new object: `new Purse(ada.gold())` and a sign-up's `new Purse(70)` are the same write.
`GeneratedModelsTest`'s copies of an earlier read are still all refused or stored as the new build would. What matters is that the original is not lost, and each way to it is guarded on its own key:

- No old code replaces the value, as before.
- `delete` looks at the value first, once this process has read that table in part.
- A procedure that deletes the value unread is not handed over. That would have brought back [an earlier bug](../bugs/procedure-deletes-unknown.md).
- New code that is given an old build's argument must leave every set field that the argument lacks (`OlderArgument`). That also catches a copy which went through a client and another process, as 0.7.2 did not.
  It needs JSON that always stores the field.

That was not enough for nested objects. With real processes, an old build read `Item(id, level)` without its rune, rebuilt it, granted it to bo, and had a second procedure remove ada's. The rune was gone, where 0.7.2 had refused the grant.
The shop's `grant(new Item(1, 5))` is the same write, and refusing the removal would only put the loss off until its retry. So here a right answer and "no other key fails" cannot both be had, and the right answer wins.

Once a nested object with no part to follow has been read in part, the program may store only objects of that class which it has read whole (`UntraceableTypes`). Procedures may still make them, and `--retire` lifts it.
The library cannot see the nested messages of Protocol Buffers, so there it refuses every argument, put and lambda whose type can hold one.

Whole values were first left out of this, to keep sign-ups going. A second model-run reading refused that as a loss which 0.7.2 did not have. They are covered now, except in a write that takes the place of a whole value.

The canary could bear this cost instead, by being refused the field while old builds run. That needs a list of the running builds under leases, a barrier for each old member that starts, and a check of every write of the new build.
It would still need this rule after a rollback, so it was not built.

What remains: a program that moves an item in two calls, and passes its numbers in another type, loses the field, as it did on 0.7.2. So does one that rebuilds an item with a new object for each of its texts and lists (`RebuiltCopyLosesNewField`), or that copies numbers over an existing value with `update`. 0.7.2 refused those two.
A move in one transaction is safe.

## The hand-over

An old caller and an old owner have no code that knows the field. The failed run leaves no receipt, so the writes behind it in its thread come back too, and the order holds.
The caller finds a member that can read the values and has the procedure, has it take the key, and sends the write again. For a minute it does not ask for that key back. The canary loaded 40 to 45 keys in each run above.

| How to find that member | Verdict |
|---|---|
| Members list themselves in the entry | 400 starts would be 400 writes that 400 members watch, and the dead would need pruning |
| Only the peers that this member has met | A lone canary may be none of them |
| Compare the codecs' fingerprints | Protocol Buffers and own codecs have none |
| **List the members at the coordinator, and ask them to read the value** | Chosen. It asks 4, then 16 and so on, and remembers who never can. The coordinator sends the list only when it has changed |

After a full rollback each member asks every other once for each procedure. That has not been measured in a large fleet.

A command that ends in `return cell.get()` would still have failed, as `AlreadyAppliedException`, since a result may be the only copy of its field. The runner knows when it is not: the result is the very object that the key keeps.
A flag in the response would be lost by a retry that is answered from a receipt. So the flag is a space after the JSON, which 0.7.2 passes over.

## Wrong guesses

- The engine's note on a refusal was first the exception's cause, which changed the root cause that callers see. It is a suppressed exception now.
- Marks were first dropped by the next read or write. With none, they kept a class loader alive, which `GeneratedModelsTest` caught. A `Cleaner` drops them now.
