# A copy of all tables moved another cluster's consumer

**Found by** a model-run test of the operator's tools (`CopyOfAllTablesSkipsEvents`). An operator copied every table that `tables` listed into a second cluster.
Its consumer of the same name skipped 200 unread purchases, with no `missed()`.

**Cause.** The list named `leasehold.consumers`, and `import` took it. Two commands each knew that `leasehold.imports` must not be copied, and neither was told of the second such table.
A scan of `leasehold.tables` from Java listed both.

**Fix.** `LocalTables` names them once. The scan itself leaves them out, so no list has them, and `import` refuses them, also from a file that 0.9.1 exported.

A consumer cannot refuse every state that another cluster wrote, since a restored backup's is one, and its cursors are right there. Telling the two apart would take a record of
each cluster's ancestors in the store. That was not built: a program that names `leasehold.consumers` itself, and writes to it, can still move a consumer.

**Cost.** None in speed or format. A script that imports that table now exits with 1.

**Test.** `CheckedAnswersTest.thePlacesOfConsumersAreNotCopiedToAnotherCluster`.
