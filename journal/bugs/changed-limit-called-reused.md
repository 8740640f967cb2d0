# A retry was called reused after a limit in its class had changed

**Found by** a model-run test of the client: `RetryAfterChangedLimitIsCalledReused`. A condition that skips an assignment did the same.

**Cause.** The constructor runs before the library is called, and the form had its instructions but not the static field that they read.

**Fix.** A difference only in fields that their class fills by a setting is unverified. The library gets "Happy" and then "Happy bir", so it can know no more. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.aFieldThatItsClassFillsByASettingProvesNothing`.
