# Elements with an encrypted field were paired wrongly

**Found by** a model-run test of [the fix for such sets](cipher-in-set.md). No release had these. Each takes a set that iterates in another order than the stored one.

| Program | How it showed | Cause |
|---|---|---|
| `SetWithNullCipherIsUnreadable` | Other processes could not read up to 145 of 199 players | A null code was paired with any ciphertext, which left two different ciphertexts for each other |
| `SetOfCipherListsStopsWrites` | A process took 47 of 94 players for a newer build's, and then wrote none | A long encrypted list was paired with a short one, so the short one seemed to have grown |
| `CipherMakesNamesakeSetQuadratic` | Updates of a player with 6,000 cards timed out | The player's `name` was encrypted, so each card's plain `name` was ignored too, and all were paired by trial |

**Fix.** An excused field is known by its path in the set's elements, and counts by its shape: its kinds, its lengths, and which parts are empty. Elements that look like no other are paired by those shapes first.
Sets inside sets share the limit of 32 like elements that are told apart by decrypting.

My first try took the shape of the whole element for that second round. It failed when a getter showed 1 in what was stored and 0 afterwards.

**Left**, from reading the code. Two subtypes in one set, with an encrypted and a plain field at one path, are still paired by trial. A ciphertext that decrypts to null can still be paired with another element's, which refuses the value.

**Test.** `SealedElementsTest.nullsAndListsOfOtherLengthsAmongThemAreWrittenAgain`, which failed before. No test asserts the speed: updates of the 6,000 cards took 75 to 405 ms on a busy machine.
