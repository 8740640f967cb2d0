# An encrypted retry was called reused

**Found by** a model-run test of the client: `SealedRetryIsCalledReused`.

**Cause.** An argument with a part that reflection cannot read had no digest, so its bytes stood for it, and a cipher changes those.

**Fix.** The two decoded arguments are compared. If the first was too large to keep, the call is unverified. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.aSealedArgumentThatCannotBeDigestedIsComparedItself`.
