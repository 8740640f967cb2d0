# An index sorted raw JSON, and not what `get` shows

Found by model-run tests of indexes, rankings and deploys.

| Program | How it showed |
|---|---|
| `OldBuildDropsKeyFromRanking`, `IndexOmitsOlderValues` | A value that lacked an added field was in no index or ranking on it, though `get` showed the default |
| `InfiniteScoresSortAsText` | NaN led the board, and the infinities were in no range |
| `LastDateSortsFirst` | `LocalDate.MAX` sorted first. Years before 0 sorted backwards too |
| `PrefixMissesTextThatLooksLikeTime` | A `String` that looked like an instant was filed in UTC |
| `QueryOfOtherTypeFindsNothing` | A bound of another type found nothing, with no error |
| `ImportedLotsAreNotFound` | A number in quotes, a UUID in capitals and other spellings of a time were filed as text |

**Cause.** The store knew only a field's path. It took the type from each JSON token, and guessed at times.

**Fix.** A definition now has each field's type, aliases, renamed constants and defaults, as the class of a build gives them. [The design](../features/typed-indexes.md) says how builds agree on one, and how an index of 0.12.0 is replaced. A bound that cannot be compared with the field is refused. So is an index on a class that is stored as an array, or on a time that is stored as a list, which could only stay empty.

**Cost.** Each index is built once more after the upgrade, and takes twice its room meanwhile. Each member lists the store's settings once for each index that it uses. A local time is parsed at each write.

**Tests.** `IndexAgreesWithGetTest` compares queries and ranks with `get` on both stores, and `IndexTypesTest` has the single cases. Both fail on 0.12.0.
