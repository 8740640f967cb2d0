# A caller of an earlier release had a new member overwrite what it had not seen

A process on 0.7.2 or 0.8.0 read a player without `gems`, and a sword without its `rune`. It then called commands that emptied the purse and the bag. The owner, on 0.9.0 and with both fields, ran them: 500 gems and the rune were gone.
`OldCallersTest` does this with both releases' jars, and failed for both.

A caller on 0.9.0 names the fields that it has missed ([terms](../values/held-fields.md)). An earlier one cannot, so the owner guessed: it had missed those that the table's entry lists as added, and only their removal mattered.
A field is not listed so if the wider build opened the table first, and Protocol Buffers have no entry.

| Option | Verdict |
|---|---|
| Return every procedure of an old caller | Sound, and three lines. But a hot key's commands would each take a reservation for the whole of an upgrade, even one that changes no class |
| Go by the entry or a census | 0.7.2 is in no entry, and neither release answers a census |
| **Go by what that member has stored** | Chosen |

No release stores a field that its build lacks, except that 0.8.0 stores its default. So a member has every field that is set in a value which it has encoded, and the owner sees such values: a lambda's result, and the row that ends a loan.
`OldCallers` keeps their paths for each member id. A procedure's run counts only if all other fields hold afterwards what they held before. Otherwise the call is returned, and the caller either runs it, which shows more paths, or refuses it by its own rules.

So an upgrade costs each old member about one returned call for each owner and table. A part that only a class can look into, such as a `JsonNode` or the value of an application's codec that keeps unknown fields, is never taken as known.

The price is paid only by an upgrade that also changes a class. An old member cannot run a returned call on a key that has a field which it lacks, so that call fails.
