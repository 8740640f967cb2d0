# The view showed some JSON as null

Found by a model-run test of PostgreSQL. In `ViewMisreadsJson` a player with a NUL in the name, or a letter that the database's encoding lacks, dropped out of a sum. In `SQL_ASCII` an escaped emoji failed the query.

**Cause.** `jsonb` cannot hold those letters, and the view took any error for "not JSON".

**Fix.** After such an error the view tries each letter alone, and shows one that cannot be held as the text of its escape. Half of a surrogate pair is treated in the same way. `bytes` still has the exact value.

**Cost.** Only such values take the slow way.

**Test.** `ReportsTest.aLetterThatJsonbCannotHoldIsShownEscaped`, in three encodings. All five cases failed without the fix.
