# A converter that logged its instance's name stranded timers

**Found by** a model-run test of 0.10.0's legends, with `SettingOfOneProcessStrandsTimer`. Release 0.9.1 ran them.

**Cause.** A legend has the digest of a converter with all its settings, so each process had another form.

**Fix.** The legend also has a digest of what the payload decoded to for its writer. A reader with another form goes on if it gets the same.
[As a reason to refuse](../values/check-in-each-value.md), such a digest fails sound values. Here it can only lift a refusal.

**Test.** `DecodedStateTest`, and the program, which failed before.

**Cost.** A payload with an application's serializer has 53 more bytes, and its writer decodes it twice more and encodes it once more.
There is no digest, and so the refusal stays, for what 0.10.0 wrote, for objects with excused fields, and where code uses `javax.crypto` or writes another text each time. A cipher that does neither gets a digest of 30 bits of its plain text.
