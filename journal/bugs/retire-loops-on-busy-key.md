# `schema --retire` never got past a busy key

**Found by** a model-run test of the operator's tools, with `RetireNeverEndsOnBusyKey`. One key's new field changed 6,000 times a second. In 60 s the command saved that key 14,700 times, and never reached the other keys or the hold.

**Cause.** It removed the field only if that was as saved, and otherwise started over. A sync lay between the two, and nothing held the key.

**Fix.** A key that has changed since its batch was saved is saved again inside the function of the `update` that removes the field. The owner reserves the key for that function, so there is no loop, and the call's timeout bounds the rest.

Skipping the key after some tries would leave the rollback without an end. Holding the field first does not help, since a hold lets a key change a field that it already has. Saving after the removal could lose the only copy.

**Cost.** Such a key's writes wait for one sync of the operator's disk.

**Test.** `SchemaCommandsTest.retiringGetsPastAKeyWhoseFieldChangesAllTheTimeAndSavesAllThatItRemoves`.
