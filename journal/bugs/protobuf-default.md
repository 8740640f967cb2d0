# A changed `[default = ...]` of a message's field went unnoticed

**Found by** a model-run test of 0.11.0's clients, as a lead from the code.

**Cause.** A table's encodings had no defaults, and a message leaves an unset field out.

**Fix.** They have each single field's default. In a closed enum that is its first constant's number.

**Left.** Payloads, which have no room for it.

**Test.** `FieldEncodingsTest.soIsAnotherDefault`, which failed before. **Cost.** One more fact in the entry for each such field.
