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

## A write that takes no key

A first write still cost two synced rounds: the directory's grant, and the commit that carried the claim.

| Option | Outcome |
|---|---|
| Have each release clear the claim in the store's row, and commit on the version alone if there is none | Not built. A release would cost a synced write, a crashed owner's rows would never be cleared, and both stores' formats would change |
| Read the row, and then ask the directory whether its epoch has ended | Not built. It is one more round trip in a row |
| **Ask both at once. The directory answers "vacant as of epoch c", and the commit claims c** | Kept (98b144f). No store changed |

The answer needs no quorum and no lease, since it can never become false: the key's grants up to c have ended, and its later ones are higher. That is exactly what standing in already relied on, so the tenure
"presumed" and its two transitions are gone. We had expected to need the row's own epoch, but a claim of c is simpler, and it also covers keys that have no row.

Three alternating runs of `tidewater`, 16 members and 2 million keys, on a 32-core machine that ran nothing else. The candidate also has [idle keys](idle-keys.md), which cannot explain the ratio or the coordinators' share.

| At 250,000 a second | b203122 | fbd2a21 |
|---|---|---|
| Median first write, over the median warm one | 1.63, 1.63, 1.63 | 1.32, 1.33, 1.36 |
| The same at 750,000 | 2.12, 2.23, 2.20 | 1.44, 1.39, 1.45 |
| Coordinators' cores | 1.94, 1.90, 1.83 | 1.01, 0.91, 1.02 |
| The store's cores | 4.05, 3.85, 4.00 | 4.40, 4.70, 4.20 |

So the target of 1.3 is just missed. The store pays a little, since a key that is then taken has its row read twice.

| Rule taken out | What notices |
|---|---|
| Only a key with no owner is vacant | Seed 4 |
| The epoch is no higher than the partition's last | Seed 27 |
| A row is not used while its last owner may show the one before | None of 2,500 seeds. `UnownedWritesTest` has the scene |
| No answer before the first roster | Nothing, and it cannot matter: until then the last epoch is 0. The rule was deleted |

Not built: a cold key that a transaction *borrows* is still taken first. Lending a vacant key needs a guard against the same key being in one commit twice at the same epoch.

Two mistakes were found by `SlowStoreTest`, and one by the whole build. Keys that were wanted while the coordinator was not heard were forgotten, and so stayed cold. A resent write dropped the answer to its first copy.
And the warm-up's stub did not know the new question, so the runs above had no warm-up.
