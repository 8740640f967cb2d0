# A retry read its first result with another codec

**Found by** a model-run test of a game that was built from the manual: `RetryMisreadsFirstResult`.

**How it showed.** A deploy raised a command's version, and changed its result from a text to a number. The retry of an order that had returned `sword#17` returned 8,320,241,373,687,263,543.

**Cause.** A retry may come through another version of its procedure, and nothing said how the first result was written. The new test also showed a JSON number being read as a JSON text.

**Fix.** A receipt's call ends with a `ResultForm`: the kind of the result's codec, the procedure's version, and a digest of the codec's form. A retry gets the result if the kind is the same, and the version or the form is. Otherwise it throws `AlreadyAppliedException`. A first refusal is given again in any case.

**Test.** `RetryIdentityTest.aFirstResultIsNeverReadByAnotherCodec`, over 64 pairs of codecs.

**Cost.** Eight bytes in the receipt of a procedure that has an id. An application's own codec counts as another in each version. The bytes are written from the cluster's level 0.13 on. Earlier receipts lack them, and are read as before.
