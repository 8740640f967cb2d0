# The first touch of a key

## The problem

A player logs in, and their keys are in no process. A first read went to the directory, claimed the row in the store (a synced write), and only then answered. A first write added its own commit: three
round trips in a row, two of them synced. The `logins` workload showed a first read at 3.9 ms, where a plain database needs one unsynced trip.

## Options

| Option | Outcome |
|---|---|
| Answer a cold read from the store, and take the key only if it is used again | **Kept.** Every confirmed write is in the store, so a read of the row that begins after the call is linearizable, whoever owns the key |
| Send the claim with the first commit (f21320e) | **Kept.** The member runs the update on the row that it read, and the store claims and commits in one step if the version still holds |
| Let the store grant epochs, with no directory | Not built. Finding the owner would then cost a store read, and PostgreSQL would carry every move |

## What each gains

`logins`, 4 members, 8,000 calls a second, on 8 cores that other work disturbed. Each row switches one thing off.

| Milliseconds | First read, p50 / p99 | First write, p50 | Warm write, p50 | Coordinators' cores |
|---|---|---|---|---|
| Both, run 1 | 0.35 / 1.8 | 2.51 | 1.67 | 0.50 |
| Both, run 2 (more disturbed) | 0.70 / 8.2 | 4.48 | 2.9 | 0.77 |
| Reads claim first, two runs | 3.95 / 18.7 and 3.54 / 12.9 | | | 0.97 and 0.94 |
| Writes claim first | | 5.86 | 2.72 | |

A first write costs 1.5 warm writes, and cost 2.2.

## What must hold

Each rule was taken out in turn, and the simulation found each.

| Taken out | First seed that fails |
|---|---|
| A row that was read before its claim is shown to nobody | 358 |
| A cold read waits for a transaction that has locked the row | 16 |
| A read does not join a store read that began before it | 11 |
