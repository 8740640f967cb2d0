# More true retries were told "reused", and some different requests counted as one

**Found by** a model-run test of [the first fix](retry-says-reused.md), with `TrueRetryStillSaysReused`, and by a model's reading of `Digest`.

| Case | Cause | Fix |
|---|---|---|
| An encrypted argument with a `Currency` | The digest gave up on the JDK's closed classes | It takes their serial form |
| A field is added to a class in which a `false` must stay | The unset fields were dropped all or none | Each is dropped if the value reads the same without it |
| A field is renamed | Its name was in the sum | It goes by the first of its name and aliases, which both builds share |
| An enum's constants with bodies change places | The digest had the body's class, `Op$1` | It has the enum |
| **Two `Timestamp`s within a millisecond counted as one** | The digest had only `getTime()` | It adds the nanoseconds, if there are any |
| **Beside a set, a collection's own fields and a self-serializing class's state were overlooked** | Only the digest for ciphers gave up on them | Both do, and on a Kotlin delegate. The bytes then decide |

**Left.** A field that is added with another default than `null` or 0 still makes another request (`RetryWithNewDefaultSaysReused`). Dropping every field that has its default would mend it, but two different requests would then be one whenever a deploy changes a default.
Under a codec of the application's, two classes with one simple name and the same fields count as one if the argument holds a set. Their full names would change the sums of stored receipts.

**Cost.** One more decoding for each unset field of an argument in which one must stay. During the upgrade, a retry of an encrypted argument with such a `Timestamp` or such a constant may be told "reused". So may, at any time, one of the last row whose set is in another order.

**Test.** Six new cases of `ArgumentsTest`, which all failed before the fix.
