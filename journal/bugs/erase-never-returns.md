# `erase` never returned on a shard with many topics

**Found by** a model-run test of the servers. `EraseNeverReturns` shows it. After 6,000 erasures and with 3,000 topics, each further `erase` timed out, and so did reads of history.

**Cause.** The search for mentions sought in every period of every topic, where there are none. Each seek then passed over the tombstones of all earlier erasures' marks.

**Fix.** It searches only the periods that have records, of tables that keep history. `Cursor.seekIn` bounds a seek by its prefix, here and in the searches of feeds and receipts. The background search must visit topics. It now skips those with no entry in the key's part, and makes at most about 4,096 seeks for a key in one step. In the program `erase` took 12 ms.

**Tests.** `ManyTopicsTest`, `FamiliesTest`.

**Cost.** A new iterator for each such seek. The background search still costs more with each topic, since the store has no index from a key to its topics.
