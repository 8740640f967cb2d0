# Scanning and importing

## The layout did not change

Records are sorted by table, then by the length of the name, then by the name. We had expected to need a new layout for prefixes, and with it a migration. But a prefix
is one range for each length, and there are few lengths, so an iterator skips between them. The price is an order that is not alphabetical.

A scan's position is one name. Every shard is asked for its keys after it, and the page ends where the first shard stopped looking. Going through the shards one
after another would waste nothing, but its position would name a shard, and a key that moves to another would be missed or come twice.

## Seeing the write buffer

The buffer is a hash table, so a key that was created since the last flush is in no sorted place.

| Option | |
|---|---|
| A view for each page | It flushes a file each time |
| A sorted set of new keys, and the buffer laid over each page | Every replica pays for every new key, and the role's thread for every row |
| **Move the buffer into RocksDB's memory before each batch of pages** | Only the leader pays, only during a scan, and not on the role's thread |

A page also waits for the commits that span shards and had locked keys of its prefix when it was asked for. Without that rule the simulation fails within 16 seeds.
It does not wait out an owner's 50 ms, which would be most of a page's time, and the docs say so.

## Importing

2 million lines of 550 B, everything on 8 cores, single runs:

| | Import | Export |
|---|---|---|
| One member; the trial cluster, with one shard and servers without the optimizing compiler | 70 s | 19 s |
| Two members; two shards with the archive's options; no look-ups of new keys in RocksDB | 32 s | 6 s |

A profile of the first row put the member's engine at 19 µs a key and the shard's leader at 21. So the command starts a member for every four cores, up to three.

Writing straight to the store, for keys that were never claimed, would spare the directory and the engine. It was not built. An owner may go on showing a purged key as
absent, so it is safe only while nothing has ever been purged, and it would be a second way to write.

`putAll` keeps four rounds under way, and grows them by an eighth while a round takes under 100 ms.
