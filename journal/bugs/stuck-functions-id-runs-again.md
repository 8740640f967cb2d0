# The id in a message about a stuck function could run again

**Found by** a model's reading of the fix for [recorded ids](recorded-request-ran-twice.md).

**Cause.** The message named the library's id of a call that had not ended. If the function then returned and the caller was answered, the receipt was dropped, and a retry under the copied id ran again.

**Fix.** Such a message gives the request's time, and an id only if it is the caller's own. No cost.

**Test.** `InvocationTest`.
