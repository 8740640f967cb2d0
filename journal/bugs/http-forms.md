# Four wrong answers about a value's form over HTTP

**Found by** model-run tests of the HTTP clients and of earlier leads.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `StaleIfMatchUndoesReordering` | A stale `If-Match` undid a new order of a `LinkedHashSet` | The tag's digest ignored the order of every set and map | The order counts where the collection keeps that of insertion |
| `WideNumbersGoOutBare` | An `OptionalLong`, an `AtomicLong` and a getter's `long` went out as numbers | The outline calls them only "converted" | Their declared types are asked |
| `OpenApiGivesWrongTypes` | `Result<Item>` had the schema of `Result<Long>` | A sealed type was filed by its subtypes' raw classes | It is filed as its subtypes are |
| `IdenticalRetryIsCalledReuse` | A retry with the same body got 422 | A default such as the time was made anew for each try, and the objects were compared | An argument that leaves out such a field, or sends it as null (`RetryWithNullFieldLosesResult`), is compared by a digest of its JSON |

Refusing the last kind of argument would have been less code, and would have stopped clients that work today. Comparing every argument by its JSON would have lost the comparison with receipts of 0.12.0, and with Java's callers.

A number in a field of the type `Object`, `Number` or `JsonNode` still goes out bare. As a string it would come back as a string.

**Tests.** `FormsTest` and a case in `OnceTest`, all of which failed before, and the programs.

**Cost.** During the upgrade, a value with an ordered map has another tag on a member of 0.12.0, so a condition may fail with 412 and need a new read.
