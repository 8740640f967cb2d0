# A declaration turned off the standby's word

**The problem.** 0.8.0 made each answer wait until a standby itself said that it had the call, and deleted the inspection of senders. But `standby_fsync` and `fsync` turned that question off,
and a store with a `DataSource` had to declare one, since it could name no standby. `UnaskedStandbyLacksWrite` showed the cost: with the standby down and `pg_receivewal` under its name,
a deposit was acknowledged, and the promoted standby lacked it. 0.7.2 had noticed some such senders.

| Option | Result |
|---|---|
| Bring back the inspection of `pg_stat_replication` for these set-ups | Rejected. It was a guess: an unprivileged user sees little, and a commit may wait for nobody while the view says `sync` |
| Require `synchronous_commit = remote_apply`, which an archiver never reports | Rejected. A logical subscriber or a second standby does report it, and a skipped wait stays unseen |
| Always ask. Give each `DataSource` user a way to name the standby, and refuse a start without one | Chosen. It deletes `UnaskedStandby` and its three declarations |

`standby_fsync` now means only what it says: the standby may have `fsync` off. Sources are searched as a URL's hosts are, so they may be named for servers or for roles.
The cost is that a service whose standby cannot be reached is refused unless a replica of it can be asked. No such service was tried.

## Server processes doubled while the standby was away

A server process that waits for its standby does not notice a closed socket. So each connection that gave up left one, and made another (`AbsentStandbyDoublesConnections`).

| Option | Result |
|---|---|
| Commit locally, since the standby is asked anyway | Rejected. The primary's wait still carries `ANY 2`, and matters where the URL also lists an asynchronous replica |
| The new connection ends the holder of its lane's lock | Rejected. Both exist for a moment, so the bound of 32 would not hold |
| The driver's query timeout | Rejected. The statement waits for the request to cancel, for up to 10 s if the server has vanished, and that would slow every failover |
| Cancel from another thread after 4.5 s, half a second before hanging up | Chosen. It also passes through a pooler. A cancelled wait was already an unknown outcome |

## A deposed primary delayed writes

With a former primary still running and in the URL, writes stopped for 1.8 to 6.2 s after each restart of the true one. While that was down, every connection found the deposed one.
It was refused there at once. But the refusal itself wrote, in `halt_3` or `open_3`, and that commit waited 5 s for a standby that would never come.

Those two refusals now commit locally, and a session that has failed goes on from the next host, where it used to draw one by lot. A quick refusal would then have failed half of all starts,
which the slow one had turned into retries. So a start tries every host that calls itself a primary.
In three runs of five restarts each, the first write then took 1.8 to 2.1 s, of which 1.5 s is the anchor's quiet time. The two changes were not measured apart.

A model-run test then showed the price of always moving on. With a frozen third host in the URL, one dropped connection to a healthy primary cost 5 to 11 s, against 47 ms before.
A session now stays with a host that has only closed its connection (`PrimaryTest`).

Both other programs passed three times, with exactly 32 server processes. `StandbysTest`, `DurabilityTest` and `DeposedPrimaryTest` each fail with their fix taken out.
