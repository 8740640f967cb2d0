# `put` and `import` checked nothing after the loss of an entry

**Found by** a model-run test of the servers, from the code. Until a member had put a lost entry back, the commands took its table for one with none, and wrote any value.

**Cause and fix.** `RepairCheck` read only the entry's own key. If that is absent it now takes the fullest copy.

**Cost.** On a table with no entry these commands read two more keys, and fail while a shard of those is down.

**Test.** `ImportOnceTest.aLostEntrysCopyStillKeepsBadLinesOut`, which fails without the fix.
