# A used name could run again while PostgreSQL lacked its index

**Found by** a model's review of 0.9.1; J50. It needs an upgrade from 0.4.0, or a restore that lacks only `receipts_name`.

**Cause.** Without the index a look-up [searches only a second around the id's time](rounded-retry-before-index.md), and finding nothing counted as proof.

**Fix.** `load_3` says that it could not search names, and such a look-up is then set aside and sent again each second, as the bundled store's is. A retry that finds its receipt is answered at once, as are claims and reads.
The sign is a third word of the snapshot's text, which 0.9.1 passes back and no procedure reads. An error would have reached old gateways too, but it fails the whole batch, which is then halved down to each look-up, with the claims waiting behind.
A scan of all receipts for each new id would not keep up.

**Cost.** Until the index is built, a new request under a caller's id times out if its key has archived receipts. A gateway or direct member of 0.9.1 behaves as before.

**Test.** `MigrationTest.aRetryWithARoundedTimeFindsItsReceiptBeforeTheyAreIndexed` now also asks for a used name with another time, and failed without the fix.
