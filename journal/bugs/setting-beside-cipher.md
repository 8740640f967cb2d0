# A unit beside a cipher's key changed unnoticed

**Found by** a model-written review of 0.9.1, with `SettingBesideCipherGoesUnnoticed`. 30 gold read as 3.

**Cause.** So that keys can be rotated, the digest has no setting of code that uses `javax.crypto`.

**Fix.** The numbers, flags and constants that a deserializer reads from its own fields are details. Texts and bytes may be keys, and a serializer's number may only name the current one, so those stay out.

**Test.** `FormsTest`: "A unit beside a cipher's key changes", and two rotations that must pass.

**Cost.** A deserializer that holds its key's number needs `--accept` at a rotation. A unit in a text or in a nested object is still missed.
