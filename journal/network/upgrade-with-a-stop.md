# One upgrade with a stop

## The problem

0.11.1 could run beside every release from 0.7.2 on. A review counted what that cost: 51 overrides of `Message.at`, 98 lines in 60 files that named a level, three permits
whose only job was to keep older members out, and about 1,500 lines in all. Several of the last releases' bugs existed only while two releases ran together. One forward
lost a transaction's order when it was rewritten for an older owner, and a group of two releases never rose to a level at which it could serve.

0.12.0 changes takeovers, flow control, batches and the store's records. Each would have needed a second form, and a hand-over between the two. Also, 222 of 255 tags were used.

## Options

| Option | Verdict |
|---|---|
| Go on rolling from 0.7.2 | Every redesign is written twice |
| Roll from 0.11.1 only, as etcd rolls one minor release | Deletes the same old code, but every redesign is still written twice |
| One stop, and delete levels too | Every later upgrade would need a stop |
| **One stop, and keep the greeting and levels** | Chosen. It costs one short outage, and the way back is a backup |

The removal took 1,989 lines out of the product and put 292 in, so the review's estimate was a little low.

## Why no leader waits for a level any more

A leader already logged the oldest level that it talks to before any other entry. That level is now 0.12. Whatever the leader proposes therefore follows the level in the log,
although `log.level()` may not show it yet. So all of the leader's branches could go without a wait in their place.

The branches of code that *applies* a log are different, since an old log must give the state that it gave. There is one: whether a shard may hide an erased key's timers.
The readers of the permits' entries and of the two steps that waited for a level also stay, and change nothing.

## Tags

The byte 255 was unused, and now says that two more follow. A varint would have changed the tags from 128 on, which logs hold. Hot messages keep one byte.

## What went wrong on the way

- **The level also meant "is there a connection".** An unconnected peer had the oldest level, and the census and the search for a newer build used that to tell a dead member from a slow one.
  With one level left, both would have taken every dead member for alive. They now ask `Env.isConnected`.
- **`expectTimers` replied inside its call,** once the shards had nothing to wait for. The store's contract forbids that, and its tests said so only after the change had landed.
  A member of the bundled store now does not ask at all.
- **An old shard does not always exit on an upgraded folder.** I expected the level's entry to stop it. But it applies nothing until it has a leader, and it elects none until
  the coordinators answer. Those exit first. It then waits and serves nothing, which is safe, and the manual says so.
- **The lab could no longer ask old servers whether they were whole.** It uses the old release's own `status`, and inflicts its faults after the upgrade. Its members are this build's
  classes on the old jars, so they broke on the new signature of `update`. Commands stand in for lambdas there.

## PostgreSQL

An old direct member needs a lease and an old gateway needs the anchor, so the coordinator's refusal stops both. That leaves an operator who goes back with a rebuilt old
coordinator and the upgraded database. Raising the format would refuse that, but the number also says whether history, feeds or timers are in use, which lets commits skip
their tables. It would have become 5 or 6, with every test of it changed. Instead the procedure that opens the database has a new name, and the old name raises an error.
A process of 0.8.0 fails earlier, on a function that is gone, with a less clear message.

## Kubernetes

`deploy/roll` replaces one pod and waits until it is ready, which a refused pod never is. Scaling the StatefulSets to zero and back would work, but an interrupted script would
have to remember the sizes. `--stop` deletes the pods of the old revision instead, so the cluster itself records what is left to do. Old and new pods may overlap, since they refuse
each other. `deploy/check` ran it against a real API server and its controllers, with no nodes.

## The rehearsal

The lab stopped 0.11.1 under load and started this build, with six servers and all members on four shared cores of a busy machine. It starts the members only once every
replica serves. Each row is one run, and the checker found no violation.

| Keys | Calls a second | Servers' stop and start | Members' start | Whole seconds with no answer | Failed calls afterwards |
|---|---|---|---|---|---|
| 1,000 | 500 | 12.7 s | 6.8 s | 18 | 0 |
| 1,000,000 | 3,000 | 11.5 s | 5.6 s | 16 | 0 |

The first row shared its cores with other tests. Nearly all of the time is the start of JVMs. With a million keys, the writes' p99 was about 600 ms for two seconds, and under 30 ms after six.

**With 20 million keys it took 20 s,** where the aim is three minutes. That is one run, made after the store's records had changed, with [UpgradeAtSize](../programs/UpgradeAtSize.java).
0.11.1 loaded 20 million numbers into one shard of three replicas, which took 1.3 GB each. A coordinator, those servers and one member shared five cores, and the servers had the archive's options.
Under 3,000 calls a second on keys drawn evenly from all, the member was killed and the servers were stopped. All then started together on this release.

| After the last old answer | |
|---|---|
| 1.8 s | The old servers had ended |
| 17.9 s | All new servers were ready |
| 20 s | No further call failed. No answer was wrong |

The values were small, and the directory held only the keys of the last 15 s or so of calls, since a bulk load owns none. A directory of 20 million live keys adds the time to [restore its snapshot](../ownership/directory.md), and was not part of this run.
