# A renamed field read as its default, two deploys later

`gold` became `coins`, and then `money` with only `coins` as its alias. A player who had not logged in meanwhile had `{"gold":5}`, and the last build showed `money` as 0.
Without an entry the codec refuses that, since one field is unknown and one is missing. With one it did not: the entry listed `gold`, so it passed for another build's own field.

The cause was that aliases were compared in pairs. They are now closed over all renames (`Synonyms`), which settles four cases:

| Case | Before | Now |
|---|---|---|
| A value has a field under a name that the build has no alias for | The default | The read fails, and names the alias to add |
| A build has two fields of one chain, as `money` and a new `gold` | Old money read as new gold, and was written so | `table(...)` refuses it |
| An alias joins two fields that the entry has apart, one of them retired | Admitted. A rename onto the retired name could follow, which an older build drops | `table(...)` refuses it |
| What a field holds changes under one of its names | Each name had lines of its own, so two builds could append different ordinals | A build is checked against each name that it reads |

Rejected: reading the chain's other names without an alias, from the entry. It would spare users one line, but `decode` outside a table, and each earlier release, would then read the same bytes otherwise.
Also rejected: refusing the build that drops an old alias. That is harmless once no value has the name, and the entry does not know whether one has.

The third row has a cost. Whoever lists `gold` in `@Retired` by mistake cannot mend that with an alias. They bring the field back, and move it in code.

## A subtype that takes a removed one's id

`Cat` had the id `a`. A build without it gave `a` to `Dog`, and every cat read as a dog. That is the same change as renaming the class, so nothing can tell them apart but a declaration.
Enum constants had the rule already, and subtypes now share it: a new name in the code is admitted if the former is among the subtype's ids, or if the id spells either name.

Six of the seven cases of `RenamesTest` failed before. The seventh guards the declared rename.
