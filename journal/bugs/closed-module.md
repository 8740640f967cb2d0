# On the module path, `equals` hid a deposit

**Found by** a model-run test of the clients, with `ModuleOpenToJacksonLosesDeposit`. A module opened its package to Jackson alone. A stale `compareAndSet` then succeeded and undid a deposit, and a private field was acknowledged and not stored.

**Cause.** A class whose fields could not be read was treated like one of the JDK's, whose `equals` is trusted. The account's compared only its id.

**Fix.** Only the JDK's `equals` is trusted. Another closed class is compared by its serial form, which keeps libraries such as Kotlin's working. Without one the write is refused, and the message says to open the package.

**Cost.** A module that opens its classes to Jackson alone must open them to `dev.leasehold` too, as the manual already said.

**Test.** `ClosedModuleTest`, which failed before the fix.
