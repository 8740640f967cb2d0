# A permanent put under a used id returned, and its key expired

**Found by** a model-written review: `PermanentPutUnderUsedIdExpires`.

**Cause.** The time to live was no part of a request.

**Fix.** The receipt keeps it. A call that differs only in that is unverified, since a deploy may have changed its view. The program accepted only `RequestIdReusedException`, which that retry must not hear, and now accepts either. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryTest.anotherTimeToLiveIsNeitherASuccessNorAnotherRequest`.
