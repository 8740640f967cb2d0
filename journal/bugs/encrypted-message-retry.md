# A retry of an encrypted message was told that its id was reused

**Found by** a model-run test of the clients, with `RetryOfEncryptedMessageSaysReused`. A codec encrypts Protocol Buffers with a new IV each time. If the message had an element in a list or a map,
a true retry threw `RequestIdReusedException`. So did one of an encrypted bean with a lock. Nothing ran twice.

**Cause.** Through a cipher, an argument is known by a digest of its fields. `Digest` gave up on the library's collections and on a bare `Object`, which left only the ciphertext.

**Fix.** Where the first walk gives up, a second takes each message by its deterministic bytes. A bare `Object` counts as nothing. Digests that could be made before are unchanged, since receipts hold them.
A message's text was not chosen: it is not promised to be stable, or to show every field.

**Left.** A `DynamicMessage`, whose bytes and class do not show its type. A retry of a request that an earlier release ran still throws.

**Test.** `SealedMessagesTest`, both of whose cases failed before.
