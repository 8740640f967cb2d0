# A true retry was told that its id was reused

A model-run test of the clients found two cases. In `RetryAcrossDeploySaysReused` the retry came through a build whose argument had gained a field, left null. In `RetryOfEncryptedArgumentSaysReused` the argument's
cipher chose a new nonce each time.

## Cause

A fingerprint held two sums, of the encoded bytes and of their sorted, canonical form. Both differ in both cases.

## Fix

Arguments have a third, *lasting* form.

- For JSON it is the canonical form without the fields that are null, or primitive and zero. They stay unless this build reads the same value without them, so within a build no two values share it.
  Entries of maps, empty texts and lists, and a boxed 0 are never left out.
- If two encodings of one object differ, under any codec, it is a digest of the decoded object's fields, again without those that are unset.

A receipt has room for two sums.

| Option | Outcome |
|---|---|
| The lasting sum in place of the canonical one | A stored receipt of an argument with a set and a null field would no longer match its retry |
| The same, and send the call again with the old sum if it is told "reused" | Mends that, but not a new receipt that an old member retries |
| A digest of the fields for all arguments | One mechanism, but a field that it cannot see would make two requests one, which is worse than the bug |
| **The lasting sum in place of the encoded one, where it differs from the canonical** | Chosen. Every release from 0.4.0 compares the canonical sum, in both directions. Any sum of one request may match any of the other |

## What still differs

[A later fix](retry-still-reused.md) has shortened this list.

A new field with a default other than null or zero, such as an empty list; a renamed field; a cipher's argument with a part that cannot be read by reflection; and a receipt of 0.6.0 whose own argument was encrypted, or had
an unset field and is retried with one more. Those retries do not run, and hear the first outcome through `RequestIdReusedException`.

## Cost

A write with a caller's id encodes its argument once more. JSON is also parsed into a tree, and read back if it has unset fields. That was not measured. Calls without an id do nothing more.

Two different requests match by chance about three times in 2^28 if either has two forms, where it was once. A receipt of 0.3.0 no longer matches an argument that has both an unsorted set and an unset field.

## Tests

`ArgumentsTest`. With the old code `fieldsThatABuildHasAddedAndLeftUnsetMakeNoOtherRequest` and `argumentsThatAreEncodedDifferentlyEachTimeAreComparedByTheirContents` failed.
`anyFieldThatIsSetMakesAnotherRequest` guards the other side, and `storedFingerprintsMatchTheirRetries` holds four fingerprints that the old code made.
