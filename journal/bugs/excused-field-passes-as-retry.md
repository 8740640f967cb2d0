# A request that differed in a stored transient or ignored field got the first result

**Found by** model-run tests of the client: `ReuseWithTransientPassesAsRetry` and `ReuseWithIgnoredSecretPassesAsRetry`.

**Cause.** Equal digests of the objects counted as proof, though they left out a field that a codec or a getter stored.

**Fix.** Both arguments are decoded and compared in every field, passing over only what two encodings of one object differ in. A difference in such a field alone is unverified, since it may be a secret or a nonce. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.aTransientFieldThatACodecStoresLetsNoOtherRequestPass` and `anIgnoredFieldThatACipherStoresLetsNoOtherRequestPass`. `aCiphersNonceInATransientFieldMakesNoOtherRequest` guards the other side.
