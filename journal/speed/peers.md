# The peers, and what was tried to make them faster

Leasehold's headline is a ratio against the best peer, so a slow peer would flatter it. Each runs under the same load
generator and checker, with `lab run` or `lab sweep` and `--backend`; `lab plot` draws their JSON files.

## What they sustain

16 members and 2 million keys on a 32-core virtual machine whose host was calm, on ba781ce, with the compiler's default options and
the write connections as stated. Each row is one 30 s hold, and the checker found no violation. **The highest rate tried held every
time, so these are lower bounds;** only `valkey` was near its limit.

    ./leasehold lab sweep tidewater --backend valkey --members 16 --keys 2000000 --warm-up 18 --rate 300000 --rates 300000,380000

| Work | Backend | Rate | Read / write p99, ms | Cores | Limits held |
|---|---|---|---|---|---|
| `tidewater` | `postgres` | 190,000 | 1.4 / 3.3 | 16.8 | tight |
| | | **250,000** | 1.5 / 3.5 | 18.3 | tight |
| | The same with 8 write connections | 190,000 | 1.9 / 4.0 | 19.1 | tight |
| | | 270,000 | 3.3 / 8.7 | 22.0 | loose |
| | `valkey` | 300,000 | 8.5 / 18 | **8.8** | loose |
| | | **380,000** | 11 / 24 | 8.6 | loose |
| | `valkey-replicas` | 300,000 | 4.0 / 10 | 13.7 | loose |
| | | **750,000** | 8.4 / 19 | 12.2 | loose |
| | `hazelcast` | 32,000 | 3.6 / 6.2 | 16.3 | loose |
| `roaming` | `valkey-replicas` | 650,000 | 7.6 / 18 | 12.6 | loose |
| `unsticky` | `valkey` | 200,000 | 10 / 22 | 8.9 | loose |
| | `valkey-replicas` | 400,000 | 6.5 / 16 | 12.1 | loose |
| `trades` | `postgres`, 8 write connections | 130,000 | 1.4 / 3.0 | 15.1 | tight |

Neither Valkey came near the tight limits at these rates, and with all three syncing its read p99 was 6.8 ms even at 38,500/s on a
busy host. On `trades`, `valkey-replicas` gave 1,515 violations in 16 million operations, so it sustains no rate there.

**The host matters more than any tuning.** Half an hour earlier, while the virtual CPUs waited for the host for 1 to 5% of their
time, searches ended at 62,000 for `valkey`, 358,000 for `valkey-replicas`, and 32,000 (tight) and 142,000 (loose) for `postgres`.
Hazelcast missed the loose limits at 28,000. A ratio means something only between runs made back to back.

It cuts both ways. In one quiet quarter of an hour, with steps of 12 s, `postgres` held the tight limits at 500,000 (1.1 / 4.5 ms) and `valkey` the loose ones at 900,000. Leasehold 0.3.0 held
2,000,000 and 3,200,000 just before, and used 7.7 cores at 300,000 against Valkey's 8.3. Half an hour later `postgres` missed 400,000. The tight ratio stayed near 4.

The tables below are single runs of 4 to 8 s of `tidewater` with 16 members. Those at 250,000/s or less for 500,000 keys or fewer were
made at a load average of 17 to 190, and separate only set-ups that collapse from those that do not. Commit 79327dc has each of those
behind a system property. The later variants were changes of a constant or a setting, and were not kept.

## What all three share

- Requests that wait together share a round trip and a sync.
- A lambda costs a read and then the server-side update. A real optimistic update would retry after a conflict and
  starve on a guild bank, so this favours the peers.
- A request id's answer is stored with the write, refusals included.
- No fault is injected into a peer, and its client does not reconnect.

## PostgreSQL

One server, no replica, `synchronous_commit=on`, 8 GB of buffers, a checkpoint every 15 minutes, room in each page for
in-place updates, prepared statements. A client has 2 read and 4 write connections. A batch of writes is one call of a
function that locks rows in key order. Transfers are atomic.

| 250,000/s, 500,000 keys | Achieved | Write p50 / p99 |
|---|---|---|
| A transaction for each write, 8 connections | 249,890 | 1,450 / 2,007 ms |
| The same, 16 connections | 241,338 | 2,007 ms / shed |
| Batches from one queue, 8 connections | 219,533 | shed |
| The same, 2 connections | 241,309 | 2,081 ms / shed |
| The same, committing before the sync and waiting for it afterwards | 229,448 | shed |
| Batches, each key tied to one of 4 connections | 250,000 | 2.2 / 57 ms |
| To one of 8 (two runs) | 250,000 | 2.6 / 33 ms, 2.8 / 50 ms |
| To one of 16 (two runs) | 250,000 | 2.8 / 28 ms, 3.9 / 73 ms |

I expected plain batching to win, and it was the worst. A row stays locked until its commit is synced, and nearly
every batch holds some hot bank, so the batches most likely commit in single file. Tying a key to a connection keeps
most batches clear of the hottest rows. After that change, the commonest wait was for the log's write.

### A new server is a slow one

That wait was the clue, and was missed at first. PostgreSQL fills each new 16 MB file of its log with zeros and syncs it, while every
commit waits. A server in use reuses old files; the lab's was new, and never reached a checkpoint. The lab now makes the files
beforehand. That exposed the next cost, CPU for each transaction, so fewer write connections won.

| 1 million keys: read / write p99, ms | 180,000/s | 240,000/s | 320,000/s |
|---|---|---|---|
| New files as needed, 8 connections | 3.1 / 12 | 4.0 / 60 | 6.2 / 230 |
| Files made beforehand | 2.2 / 4.1 | 3.8 / 7.1 | 4.8 / 106 |
| **And 4 connections** | 1.6 / 3.4 | 2.9 / 11 | 7.4 / 1,303 |

Eight connections may hold the loose limits a little further. Four are kept, since this is the best peer at the tight limits.

## Valkey

Four shards, each a primary and two replicas, `appendfsync always`, with log rewrites put off until 2 GB. The client
shards by hash, reads with `MGET`, and pipelines Lua updates on two connections a shard. An update replicates 24 bytes,
not the value. Each batch ends with `WAIT 1` and then `WAITAOF 1 1`.

| 3,000/s, 3 members | Write p50 |
|---|---|
| `WAITAOF` alone | 12.8 ms |
| `WAIT` and `WAITAOF` in one pipeline | 3.0 ms, but some connections got no answer in 10 s (Valkey 9.1.0; cause not found) |
| **`WAITAOF` once `WAIT` has returned** | 2.1 ms |

Its reads are slow because a primary syncs on the thread that also serves them, so each waits for a sync or two. I guessed that more
connections, or saving the round trip of `WAIT`, would help. They only gave that thread more to do:

| 500,000 keys: read / write p99, ms | 300,000/s | 500,000/s | 800,000/s |
|---|---|---|---|
| **`valkey`** | 8.5 / 18 | 15 / 30 | 22 / 44 |
| `WAITAOF` alone, 2 read and 3 write connections | 9.9 / 25 | 18 / 43 | 29 / 64 |
| 2 shards, 2 read and 4 write connections | 17 / 39 | 56 / 96 | collapsed |
| **`valkey-replicas`** | 4.4 / 13 | 6.2 / 18 | 10 / 23 |
| `WAITAOF` alone, 3 write connections | 6.4 / 17 | 8.0 / 19 | 13 / 26 |
| The same on 2 shards | 6.4 / 13 | 21 / 35 | collapsed |

In `valkey-replicas` the primary does not sync, and a write waits for both replicas. That is still two disks of three, and twice as
fast, which an earlier trial on a busy machine had hidden. But one replica's absence stops all writes, and a primary that loses power
must not come back as primary. It is a backend of its own, so that a result says which it was.

Six shards of it gave 10 / 26 ms at 900,000/s, on 19 cores. Six or eight shards that all sync, one write connection, and I/O threads
were tried only on a busy host, where none did better; the I/O threads took 18 cores.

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

None held the rate, and the machine was at its busiest, so this peer is the least well tuned. On a calm host it held 32,000/s
with much room, and its limit is not known.

With the small JVMs of a laptop run it loaded only 540 keys a second. A thread dump showed it starting a thread for each
callback, which it does when the common pool has one thread, so the lab now gives that pool four.

## A sweep's first step

The first step after the warm-up was the worst, for every backend. I suspected the touching of the records' pages, or the pause
between steps. The members' compilation logs, with tiers off as in the baseline, showed two other things:

- A sweep's warm-up asked for no reports. The first one, and the first repeated writes that come with it, took branches that had been
  compiled as traps. In that second each member threw away 14 or 15 compiled methods, the write path among them, just before the
  first step. With reports during the warm-up, that second had 1 to 3.
- After a minute, Leasehold's members threw away over 20 of Netty's and their own, apparently as a first connection closed. At full
  size that fell in the first step. The lab's JVMs now compile no traps.

The effect on latency was not measured apart. The lab also syncs what loading left in the page cache. The search now starts with a
stride of a quarter, so a good guess takes four steps, and none far into overload. A peer's sweep of two given rates takes two minutes,
10 s of it checking.

## Not tried

Unix sockets; `commit_delay`; one queue for PostgreSQL's shared keys alone; tuning for any workload but `tidewater`.
