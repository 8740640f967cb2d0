# Unrelated writes share a commit

## The problem

A write to a key that nobody else was writing had a job, a batch, a commit, a request and an answer of its own, at the member and at the shard's leader. In a profile of [one member's own writes](../speed/one-member.md),
those took about a quarter of the engine's time outside the kernel. Yet a busy member sends several such commits to one shard in the same packet.

## Options

| Option | Verdict |
|---|---|
| A message that carries several commits, with a verdict for each | Not built. It saves only the requests' envelopes, and is a change of the protocol |
| The store's client joins a turn's commits, and sends them apart if they are rejected | Not built. By the profile it saves 7% of the engine, since each write keeps its job and its batch |
| **The writes join one batch as they run** (`Pools`) | Chosen. A caller's writes then also form a [series](batches.md), and need no jobs. No message is new |

An earlier entry had set this aside, because one rejection fences all of the keys. That is still so. But a rejection costs the other calls only a claim and a second run, and those of a granted key are rare:
a name that comes again with a later time, a timer that has changed, or a table that has just begun to keep its history.

## What keeps the writes apart

| Rule | Why |
|---|---|
| At most 64 keys, none of them large | It bounds what one rejection or one slow row costs |
| No timer's run, no write that changes timers, and no erasure begins or joins a pool with its key | The store may reject those, or they need other shards. One that follows another write of its key in the same turn does share the commit |
| Only keys under their own grant, and not in their first commit | Those are the ones that lose races, and that learn of a table's settings |
| No pool while the coordinator is away | A fenced key would get no new epoch. In the outage's first second the member does not know yet, as in the known issue on reused ids |
| A transaction waits until a pool has been sent, and keys with recent transactions stay out | Merged, it would tie all of the pool's keys to a second shard |
| A pool that is stuck for a second while its shard answers is taken apart | One of its keys is locked by a transaction whose home is down |

The last rule came half an hour after the others. We had counted on the rule that takes a stuck chain apart, but that acts only if further calls wait. `PoolsTest` now has the case, and failed without it.

The first version also pooled a key's first commit. Two scenarios then failed. `OrphansTest` counted 191 commits for 200 orphans, which was only the pooling. In `UnfitMemberTest`, two workers had swapped all parts of a feed
after 20 s in which no member reached the store. Both pass unchanged with first commits left out. The swap does not come from pools: with them switched off, that scenario fails in the same place on one seed of 30. Its cause was not sought.

The seeds hardly made pools, 15 in 400 seeds. With `--saves`, 300 seeds made 2,537 and passed, but only two of those pools were given up. So their failures are covered mainly by `PoolsTest`.

## What it gains alone

[`CallCost`](../programs/CallCost.java), with one member that writes its own 50,000 keys evenly at 30,000 a second. Both builds ran at the same time on five busy cores, against the same servers, with a profiler attached. The figures are the last two windows of 5 s.

| | Before | With pools |
|---|---|---|
| The engine's µs for a write | 22.5, 22.4 | 19.1, 18.4 |
| Its bytes | 8,000 | 6,900 |

It gains nothing where a member makes one write in a turn, as in a large fleet. [The entry on ordinary calls](../speed/ordinary-call.md) has whole clusters.
