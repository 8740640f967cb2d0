# State in a Kotlin delegate was acknowledged and not stored

**Found by** a model-run test of the clients, with `KotlinDelegatedStateIsLost`. A sword added to `val bag by lazy { mutableListOf() }`, and 500 gold
deposited through `Wallet by Purse()`, were both acknowledged and gone at the next read.

**Cause.** The check on writing skipped two kinds of field on a guess: every `kotlin.Lazy`, taken for a cache, and every synthetic field, taken for
the compiler's plumbing. Kotlin keeps a class's delegate in the synthetic `$$delegate_0`.

**Fix.** Both are compared. A lazy value that neither side has made is equal. Otherwise both are made and compared, so a true cache passes and state is
refused. `@delegate:Transient` and `@get:JsonIgnore` excuse it. The only synthetic fields still skipped are an inner class's link to its outer object,
and what a double-brace initialiser has captured. Kotlin's `withDefault`, a lead of the same test, is now a habit of a map that must read back.

`Digest` still walks the old set of fields, since stored receipts hold its sums.

**Cost.** A lazy value that was made is made once more for each write. A stale cache, such as a lazy text of a field that has since changed, is now refused until it is marked.

**Test.** `KotlinTest.stateThatOnlyADelegateHoldsIsRefused`. All four of its cases failed on 0.6.0's code.
