# The peers, and what was tried to make them faster

Leasehold's headline is a ratio against the best peer, so a slow peer would flatter it. Each runs under the same load
generator and checker, with `lab run` or `lab sweep` and `--backend`; `lab plot` draws their JSON files.

**Every figure here is a single run of 6 to 8 s on a 32-core virtual machine that other work kept at a load of 17 to
190.** They separate set-ups that collapse from those that do not, and no more. They are `tidewater` with 16 members.
Commit 79327dc has each variant behind a system property.

## What all three share

- Requests that wait together share a round trip and a sync.
- A lambda costs a read and then the server-side update. A real optimistic update would retry after a conflict and
  starve on a guild bank, so this favours the peers.
- A request id's answer is stored with the write, refusals included.
- No fault is injected into a peer, and its client does not reconnect.

## PostgreSQL

One server, no replica, `synchronous_commit=on`, 8 GB of buffers, a checkpoint every 15 minutes, room in each page for
in-place updates, prepared statements. A client has 2 read and 8 write connections. A batch of writes is one call of a
function that locks rows in key order. Transfers are atomic.

| 250,000/s, 500,000 keys | Achieved | Write p50 / p99 |
|---|---|---|
| A transaction for each write, 8 connections | 249,890 | 1,450 / 2,007 ms |
| The same, 16 connections | 241,338 | 2,007 ms / shed |
| Batches from one queue, 8 connections | 219,533 | shed |
| The same, 2 connections | 241,309 | 2,081 ms / shed |
| The same, committing before the sync and waiting for it afterwards | 229,448 | shed |
| Batches, each key tied to one of 4 connections | 250,000 | 2.2 / 57 ms |
| **To one of 8** (two runs) | 250,000 | 2.6 / 33 ms, 2.8 / 50 ms |
| To one of 16 (two runs) | 250,000 | 2.8 / 28 ms, 3.9 / 73 ms |

I expected plain batching to win, and it was the worst. A row stays locked until its commit is synced, and nearly
every batch holds some hot bank, so the batches most likely commit in single file. Tying a key to a connection keeps
most batches clear of the hottest rows. After that change, the commonest wait was for the log's write.

## Valkey

Four shards, each a primary and two replicas, `appendfsync always`, with log rewrites put off until 2 GB. The client
shards by hash, reads with `MGET`, and pipelines Lua updates on two connections a shard. An update replicates 24 bytes,
not the value. Each batch ends with `WAIT 1` and then `WAITAOF 1 1`.

| 3,000/s, 3 members | Write p50 |
|---|---|
| `WAITAOF` alone | 12.8 ms |
| `WAIT` and `WAITAOF` in one pipeline | 3.0 ms, but some connections got no answer in 10 s (Valkey 9.1.0; cause not found) |
| **`WAITAOF` once `WAIT` has returned** | 2.1 ms |

A primary syncs on the thread that also serves reads. With `LEASEHOLD_VALKEY_SYNC_REPLICAS_ONLY=true` it does not sync,
and a write waits for both replicas, which is still two disks of three. Neither way was clearly better, so a
comparison should run both:

| 250,000/s, 500,000 keys | Read p50 / p99 | Write p50 / p99 |
|---|---|---|
| Primary and one replica | 3.2 / 7.5 ms | 8.1 / 16 ms |
| Both replicas | 2.1 / 15 ms | 6.2 / 31 ms |

Valkey promises less than the others: a read can show a write that is not yet durable, and **a transfer between shards
is two updates**, a debit and then a credit. The checker reports a reader who sees the gold in neither key as "not
serializable" (7 times in a run of 8,358 operations on 300 keys), so `trades` and `hotbank` can exit non-zero.

## Hazelcast

Embedded in each member, on loopback, with multicast, auto-detection and phone-home off. Writes are entry processors
with a custom serializer; there is no near cache. The map writes through to PostgreSQL, and stores that wait together
share a transaction. A transfer is two updates, as above. An entry holds its last 127 receipts, so a later retry would
run again.

| 60,000/s, 200,000 keys | Achieved | Read p50 |
|---|---|---|
| Defaults: 271 partitions, one backup, threads for a whole machine | 42,085 | 1,155 ms |
| **4,001 partitions, no backup, two operation threads** | 58,919 | 22 ms |
| 1,021 partitions, no backup, storing on 32 operation threads | 59,758 | 32 ms |

None held the rate, and the machine was at its busiest, so this peer is the least well tuned.

With the small JVMs of a laptop run it loaded only 540 keys a second. A thread dump showed it starting a thread for each
callback, which it does when the common pool has one thread, so the lab now gives that pool four.

## Not tried

Valkey's I/O threads and more write connections; Unix sockets; `commit_delay`; one queue for PostgreSQL's shared keys
alone; tuning for any workload but `tidewater`.
