# A retry was known by how its argument was written, and not by its state

A true retry was told that its id was reused in five cases. Nothing ran twice, but the caller did not get its first result.

| Between the tries | What differed in the fingerprint's bytes |
|---|---|
| A deploy reordered a record's components | The order of the fields |
| A deploy added a getter that asks to be stored | Its result |
| Another JVM, and a `HashSet` of enums behind a getter that returns a list | The order of the list |
| JDK 17, then JDK 25 | `2e23` is printed as `1.9999999999999998E23` by the first |
| An upgrade from 0.7.2, then a new field beside one whose default is not 0 | 0.7.2 kept that default in its lasting form, and 0.8.0 did not |

## Cause

The lasting form was the class's JSON, with some of its accidents taken out one by one. It could not change further, since a receipt has room for two sums, both were taken, and stored receipts must match.

## Options

| Option | Verdict |
|---|---|
| A third sum in the receipt | Five bits are free. More would change the ledger, the shards' records and PostgreSQL's tables |
| The new form in place of the canonical sum | The canonical one alone matches after a field has gained an alias or another default, and it is what older members compare |
| The new form in place of the lasting one, and a day's wait after the upgrade before any argument changes | No code, but a wrong answer for whoever does not wait |
| The same, and send the call again under the old fingerprint once it is told "reused" | The receipt can expire between the two. The call would then run behind its thread's later writes |
| **The same, and read the receipt once the call is told "reused"** | Chosen (`EarlierReceipt`). A read cannot run anything, and no message changes |

`LastingForm.BY_NAME` is the state with its fields sorted by name, no computed getter, and Jackson's own digits for fractions.
The two earlier forms are worked out only for a call that was told "reused", so other calls pay nothing for them. An id that really is reused now costs a read of the store.

The first idea was to sort whatever a getter makes from a set or a map. That would take two requests for one: a `Map<Integer, Item>` shown as a list has its keys in the order.
The second took a digest of the field's Java state. A model-run test showed that this made a retry "reused" once the elements had gained a field, which 0.8.0 allowed.
`ShownSets` now asks the class: a list is sorted only if the value reads the same from it in rising and in falling order. The digest remains for a text that is joined from scalars.

## Two requests that passed for one

A model-run test of this change found the opposite fault, which 0.8.0 has too. `Buy` and `Sell` each set their type id in a field. That is the field's default, so it was left out, and a sale under a purchase's id returned as if it had run.
0.7.2 left a field out only if the value read the same without it, and 0.8.0 had dropped that check. `Trimming` brings it back for all but plain records. It first did so only for classes with a parent, which was a guess: a field of type `Object` can have subtypes too.

The test also changed a default from 1 to 5, and an order for 5 then passed for the retry of one for 1. That has no fix. A true retry through the new build of an order that never set the count gives the very same object, under the same id.
We take it for the retry, since that is a correct program and the other reuses an id.

## What still differs

A member of an earlier release matches a new receipt only by the canonical sum. So an argument's class must not change in the deploy that upgrades the library.
A receipt that an earlier release made keeps that release's faults, since its sums cannot be made anew. It also differs after an added field if the argument has a type id in a field, or a null whose default is a time.
A constant that is renamed with aliases has no first name, as a field has (`RetryAfterRenamedConstantSaysReused`).
A fraction that is a map's key, or that a user's serializer prints, still has its JDK's digits.

## Tests

Eleven cases of `ArgumentsTest` each failed without their fix. `ReleasedReceiptsTest` has members of 0.7.2 and 0.8.0 make the receipts, and both cases failed without `EarlierReceipt`.
`storedFingerprintsMatchTheirRetries` now compares its four stored numbers with the earlier forms, as the product does.
