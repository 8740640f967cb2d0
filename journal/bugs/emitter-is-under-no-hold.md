# A service that only emits a class is under no hold (open)

**Found by** a model-run test of the clients, from the code. `EmitterIsUnderNoHold` then showed it: a canary emits an added field at once, and an old build that reads the event refuses its writes of that class. Nothing is lost.

**Cause.** `OpenSchemas.requireNoHeldField` asks the entries of the tables that the member has opened. A topic has no entry, so nothing else says that a field is new, or who lacks it.

**No fix.** It needs an entry for each topic or class, which is a new stored format. The manual now has such a service open the table. The program's control does so, and passes.
