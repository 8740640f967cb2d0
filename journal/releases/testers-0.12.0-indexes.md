# What a test of 0.12.0's indexes, mirrors and rankings found

A tester who had not written them read the diff, and ran real processes on a busy machine.

## Found

Both are fixed, and are in [one entry](../bugs/query-ignores-the-codec.md).

- A query for an annotated enum, or for a time that is not stored as ISO 8601, found nothing.
- A ranking of a class with versions accepted a score that is no number, and stayed empty.

## Held

Six writers on two members put, deleted and erased their own keys, with values of up to 300 KB. Right after its writes, each compared its model with a query in small pages and either direction, or with a ranking or a mirror after `catchUp`.
Beside them stood 8,000 imported keys that never changed. After each stage, all three were compared with a scan. Each row is one run, and no answer was wrong.

| Store | Stages |
|---|---|
| Bundled, shards of one replica | A folder of 0.11.1; `create` under load; `add-shard` with the source killed; `migrate` of the indexed field; a shard killed; `remove-shard` of the first shard; `add-shard` with the target killed; `clear` |
| The same | A backup of two shards under load, restored into one; a kill; `add-shard`; a shard's disk lost, and `trust-disk` |
| Bundled, three replicas, 150,000 keys | All killed during the build; one disk lost; each replica killed in turn; two disks lost, and `trust-disk` |
| PostgreSQL, two gateways | A database of 0.11.1; a second index created, dropped and created around a gateway's kill; `migrate`; a crash of the database; `--verify` under load; `clear` |
| PostgreSQL, one gateway | Dumps under load, restored with and without the entries; a dump of 0.11.1 restored over them |
| Both | 3,000 keys expire ahead of the two that a query returns. That query took 0.8 s and 2.1 s |

## The simulation's check of keys that expire

59ab50e8 lets a page of keys miss the last commit of a key with a time to live, if that is under 50 ms old. The reason is sound: a key whose time is up is read from its owner, and P14 counts only acknowledged writes.
But the allowance is wider than the reason. It also covers a key whose time is far off, and a commit that has been acknowledged. Keys without a time to live are checked as before, and the shard answers both alike.
To be as strict as P14, `Searcher` should leave a commit out only while it is unacknowledged. This was judged by reading, and [has since been done](../features/indexes.md#values-and-the-50-ms).

## Not tried

Pauses and partitions, members without gateways, PostgreSQL's failover and restricted roles, indexes of millions of keys, and what a table without an index pays in time.
