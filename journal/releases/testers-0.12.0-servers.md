# What a test of 0.12.0's moves, hand-overs, lease and TLS found

A model that had not written the code read it, and ran real processes on four cores of a busy machine.

**One find, fixed:** [a move that went on under a new leader brought erased timers back](../bugs/resumed-move-revives-timers.md). It came from listing the writes to a shard's storage that no step of the log makes. No run had met it.

| Tried | Result |
|---|---|
| `add-shard`, `remove-shard`, a backup and a restore into a new cluster, with 200 to 500 MB and a narrow link. Leaders were killed and paused, under writes of 40 KB values with history, both kinds of feed, sends, two indexes and erasures | In four runs every value, feed entry, index page, count of sends and sampled retry was right, and so was each key's recent history. Only the last run's copies lasted long enough to be resumed, three times. The others began again, since their leader failed within seconds |
| The leaders of the leases and of a shard behind 100, 400 and 700 ms of delay | Others led within 10 s. No call failed, no answer was wrong and no lease ended |
| The slow leader's successor killed; the leases' leader killed, and paused for several seconds | The same, apart from slow writes while the slow replica was needed for a majority |
| `audit --tls --partitions` for 60 s, and `audit --tls --upgrade-from` 0.11.1 for 30 s | No violation |
| `RebuildAdmitsOldMember` | It passes |
| Handshakes in memory with five kinds of key under five kinds of authority, among them RSA-PSS and Ed25519. With an intermediate they ran on Java 17 and 25 | All succeeded |

**Not tried:** fresh seeds of the simulation, a slow disk or CPU, a rebuild under load, a feed's period that expires during a move, renewing certificates, and a machine where Conscrypt cannot load.
