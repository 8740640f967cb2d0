# Code that caught an unreadable value made its refusal final

**Found by** a model-run test of the clients, by reading. A command caught the `CodecException` of a value that only a newer build can read, and refused the call. That refusal would be the request's outcome for good.

**Cause.** A cell repeated its exception after the code had ended only for unknown fields.

**Fix.** It repeats any failure to read, if the codec can hold unknown fields. The call then fails without using up its request id.

**Cost.** A procedure can no longer catch that exception and delete the value. `delete` still removes it.

**Test.** `ReproductionTest.codeThatCatchesAValuesFailureToReadHasNoOutcome`, which failed before. It was not run on real processes.
