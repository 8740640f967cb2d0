# What a missing field and a stored constant mean

## The problem

Release 0.8.0 found a field's default by running its creator on sample arguments. A check that rejected `"a"` as a name hid the default, and so did a holder that copied the object.
The [entry](table-entries.md) then had "no default", which it took both for equal to any other that was hidden and for unlike any that was known. So a changed default was admitted, and a confirmed 5 read as 8
(`CopiedPartTakesNewDefault`). An unchanged one was refused (`NewCheckLooksLikeChangedDefault`), and an unset field blocked old builds (`UnsetFieldBlocksOldBuild`).
The entry also knew no enum constants, and nothing inside a wrapper.

## How to know a default

| Option | Verdict |
|---|---|
| Store every field, whatever `@JsonInclude` says | Not built. 0.7.2 fails to read a stored `"volume":5` that it would leave out, which a run confirmed, so the upgrade would be an outage. Values that are already stored would still need their defaults guarded, and an old build still has to know which value of a new field it may drop. It would have deleted one method |
| More samples, or the fields of a real value | Samples move the failure to the next check. A real value comes too late for `table(...)`, and each class's first write would wait for the entry |
| Have the new build leave a field out if the value reads back without it | It needs no default, and so cannot notice that a later build has changed one |
| Read every missing field as the entry says, and refuse no change | No outage, but every read would rest on the entry. Arguments and results have none, and an export to another cluster would change values in silence |
| Compare digests of the creators' code | Every new check would be a changed default |
| Compile a copy of the creator without its checks | A hidden class that may call private code needs a lookup from the user's own module. Checks are often in other methods |
| **Follow the creator's class file with the other arguments unknown** | Chosen (`PartialRun`) |

`PartialRun` carries out the instructions whose operands are known, and takes a way that does not throw at any branch on the others. The [analysis](class-files.md) that was there already proves that the way does not matter.
It runs nothing that reaches outside its operands, since the way may be one that no real run takes. My first sketch did, and would have raised a check's alarm or left a lock held.
A class with no arguments is simply made.

This adds code where the aim was to delete some: about 800 lines for the run, and twice that for the rest of this entry. The samples are still there too (`SampledDefault`), because the fingerprints in 0.8.0's receipts were made with them. No value depends on them.

## Where a default is not proven

The analysis errs towards "may depend on something else", so a refusal on that ground alone is an outage for harmless code. The entry now records what the creator gives the field, and a digest of the code that may replace it.

| The first build with the field | A later build whose creator gives the same | What happens |
|---|---|---|
| Proven | Not proven, cannot be followed, or has the same parts in another order | It is admitted, and reads a missing field as if the first default were stored. That also settles `List.copyOf(Set.of(...))`, whose order differs between JVMs |
| Not proven | The same code | As before: code may fill a missing field |
| Not proven | Other code | It always stores the field. If the first left out a value that is not empty, as it must for 0.7.2, a reading in which the new code changes that fails |

The last cannot do better than fail. `{}` is both a volume of 5 that was left out and a value from before the field, which a holder was meant to fill.

A field that is added to a class whose holder copies it could never be unset, so the hold refused all of the new build's writes. `Copying` now tells copying from filling. It only chooses between the first two rows, so a mistake of its own changes no confirmed value.

## A zero that 0.7.2 left out: no design can tell

`ZeroLeftOutByOldReleaseReadsAsDefault` stays. Take two fleets on 0.7.2:

| | Its class | It stores ada, with 5 gold, as |
|---|---|---|
| A | `record Player(long gold, @JsonInclude(NON_DEFAULT) long lives)`, and she has 0 lives | `{"gold":5}` |
| B | `record Player(long gold)` | `{"gold":5}` |

Those bytes are from a run of 0.7.2. It stores no class, field list or digest of one, and a receipt's fingerprint is made from the same JSON. Both fleets stop, and start the same build of this release, in which `lives = 3`.
All that this build can see is the same in both, so it does the same in both. A needs 0. B needs 3, since that is how an added field reads, on 0.7.2 too.
Refusing the read would be safe for A, and would lock B out of every value that predates a field, with no change to its class. Asking the running members does not help, as there may be none, and 0.7.2 has no such message.

The same holds for whatever else an earlier release did not record: the ordinals and aliases of 0.8.0's builds, and the defaults that its samples missed. The first build on this release is taken to have the same classes. That is why an upgrade must not change a stored class.

## Constants

Each constant has a line: what is stored for it, its name in the code, and its aliases. A subtype's further names are aliases too.

| Option | Verdict |
|---|---|
| Refuse enums that are stored by ordinal | Stored values must still read, and appending is harmless |
| Refuse only if a name has moved, or if a number has a new name | Built first, since `@JsonProperty("s")` exists so that a constant can be renamed. But a deploy that removed SWORD and gave `"s"` to SHIELD then read swords as shields |
| **Refuse any new name for a stored code, unless `@JsonAlias` has the former** | Chosen. Replacing a constant and renaming it are the same change, so the rename must be declared. A text that is the former name declares it |

## The stored form

Members of 0.8.0 share the entry during an upgrade. They refuse a new format, step or note, and drop an unknown key when they add a field. They also compare their own "no default" with the line's, so that must not be filled in.
A second key would not change atomically with the first. So the new facts are further lines, stored as ignored names such as `CONSTANT:EPIC`, which 0.8.0 keeps.

## Reading before the entry has answered

A build whose entry's shard was down showed any value that it would write with the same bytes. A left-out field, an ordinal and a place in an array all pass that test (`UncheckedBuildReadsWrongDefault`).
Holding every read would have been the least code, but one shard's outage would then stop new members' reads on all shards. Now only values that spell everything out are shown.

## Found by looking for more of the same kind

| In 0.8.0 | |
|---|---|
| After one declared change of a default, any later change was admitted | Wrong value |
| A renamed field forgot that it had been left out | Wrong value |
| A field's former name could become a new field, and a subtype's second name a new subtype | Wrong value |
| One enum's alias excused another enum's fallback | Wrong value |
| Nothing was checked inside a class that Jackson reads itself, a field with a type id of its own, a map entry or a wrapped root | Wrong value, and blocked old builds |
| A default that is an object counted as changed once its class gained a field | Refused build |
| A new check hid that a constructor calls `Set.copyOf`, so the field's kind seemed to change | Refused build |

## What a model-run test found in the first version

| Find | Cause | Fix |
|---|---|---|
| An unchanged class that collects its complaints in a list was refused at the upgrade | I took "each way that I tried throws" for "the field is required", which was a guess again | Only an exception that no unknown value has led to says that. A check of something that the way has produced is passed by (`Ways`), and any other failure counts as not followed |
| The values of a `@JsonAnyGetter` map had no lines, so EPIC read as RARE | The object only said that it takes any name | They have a line |
| A field came back after `--retire` with another default, and its stored zeros counted as set | Retiring let the entry forget the default, but removes only what is set | The default stays. Removing unset fields too would rewrite every key, and a running canary would put them back |
| Changed defaults passed behind an interface with `@JsonDeserialize(as)`, a field's converter, and `@JsonMerge` | The outline followed the declared type | It follows what is read. A merged object has the defaults of the one that its holder has made |
| Another enum's alias still excused a map's key | Only a leaf that was an enum had been mended | No alias counts if the leaf holds another constant with that text |
| That mend made an alias unreadable beside a namesake, and none had ever read behind an interface | Any namesake counted. Aliases came from declared types only | Only a namesake that may be a fallback counts. Each enum that gets a shape gives its aliases |
| A new field took a retired place of an array, and any `@Retired` excused all its places. A converter of elements hid ordinals | Names of places were not compared | A place's new name needs `@JsonAlias`, and `@Retired` excuses only the field that it names. The converter is run on each constant |
| An enum went from names to ordinals, and its values became unreadable | A conversion fits any kind | A constant's former text must still read |
| A default of `2e23` counted as set on another JDK | Its digits were compared | Its number is |

Half of these were one kind: a place that the entry could not see was admitted in silence. Opening places one by one does not end that, so the unseen case has rules of its own now.
A field that has no line is never left out, and a closed leaf lists every enum that its type declares at any depth. Listing its declared classes too was rejected: a serializer may write them by hand, and they would be refused for rules that do not concern them.
The price is that 0.7.2 cannot read a default that is not empty there.

## Tests

Of the first 35 cases of `DefaultsTest`, `ConstantsTest` and `FieldsInLeavesTest`, 34 failed on the jars of 0.8.0, one of them only because it calls a new method. The other guards what must stay.
`FieldDefaultTest` compares each default with a real reading. `ReleasedEntryTest` opens tables of generated classes with both releases in turn. Neither is refused, both store the same bytes, and each default that the samples found is found again.

## What is left

- What is behind an application's serializer was left unguarded here. [Forms](forms.md) cover it, and have replaced the list of a closed leaf's enums.
- A default that differs between JVMs in more than its order is refused as changed. One that differs in order counts as set in objects that another JVM has made.
- An argument or a result has no entry, so each build reads a missing field there by its own code.
