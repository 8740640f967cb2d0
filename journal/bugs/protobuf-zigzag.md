# An `int64` of 501 read as an `sint64` of -251

**Found by** a model-run test of a studio's deploys, as a lead. `ZigzagChangesMeaning` shows it.

**Cause.** Both types give back the same bytes, so no reading can tell, and a table of messages had no entry.

**Fix.** `table(...)` records each field's encoding by its path of numbers, and refuses another for the same path and wire type.

**Test.** `FieldEncodingsTest`.

**Cost.** Opening such a table reads one key, and waits for the member's timeout while that key's shard is down. It then opens unchecked, as it does on a thread that must not wait. [Payloads and an `Any`](zigzag-in-payload.md) came later.
