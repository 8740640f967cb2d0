# Copying every table left one empty

**Found by** a model-run test of the guards, with `CopyOfAllTablesSkipsOne`. After a copy of all that `tables` listed, an import into the new cluster exited with 0 and wrote nothing.

**Cause.** `tables` listed `leasehold.imports`, so the progress of one cluster's imports was copied to another, where it was false.

**Fix.** `tables` leaves that table out, and `import` refuses it, which also covers exports that already exist. Putting the cluster's id into the progress was rejected: a restored backup has a new id, and its progress is true.

**Cost.** A script that names that table now fails on it.

**Test.** `CheckedAnswersTest.theProgressOfImportsIsNotCopiedToAnotherCluster`, which failed before the fix.
