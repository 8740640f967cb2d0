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

Three alternating runs of `tidewater`, 16 members and 2 million keys, on a 32-core machine that ran nothing else. The candidate also has [idle keys](../speed/idle-keys.md), which cannot explain the ratio or the coordinators' share.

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

Two mistakes were found by `SlowStoreTest`, and one by the whole build. Keys that were wanted while the coordinator was not heard were forgotten, and so stayed cold. A resent write dropped the answer to its first copy.
And the warm-up's stub did not know the new question, so the runs above had no warm-up.

## A transfer that takes no key

A transfer still took its cold keys first. That is two synced rounds before its commit, and it set the write p99 of `trades`. Now a cold lead is written as any unowned key is. A cold key that is borrowed is
looked up by the transfer's caller, which stands in for it and lends it, and the borrower's commit claims the epoch. The caller then takes the key behind the call, so that players do not gather at the banks' owners.

The figures are from the simulation, with traffic of the shape of `trades` and no key owned at the start. *Light* is 8 members, 80,000 keys and 100,000 calls a second, with a synced round of up to 2 ms; a third of its transfers touch a key for the first time.
*Heavy* is 4 members, 200,000 keys and 224,000 calls a second, with rounds of up to 6 ms; that is each member's share of four times PostgreSQL's rate.

| | Light: write p99 | Reads over 1 ms | Heavy: write p99 | Reads over 1 ms |
|---|---|---|---|---|
| Take every cold key | 7.3 ms | 0.33% | 18.4 ms | 0.85% |
| Take all but the lead (5d110f1) | 6.8 | 0.30% | 17.7 | 0.84% |
| Take none | 5.2 | 0.57% | 13.8 | 1.71% |
| **Take none, unless the lead is busy** | 5.5 | 0.40% | 16.3 | 0.88% |
| For comparison, every key owned at the start | 5.3 | 0.27% | 14.8 | |

Taking none looked best until we counted the reads. Anyone may claim a vacant key at once, so its loan has no [promise](../calls/loan-promises.md), and the lead's readers wait. A vacant loan that loses a race also voids all that shares its commit.
So a lead that this member has in five transfers a second or more still has its cold keys taken. With that bound at 2 and at 12 a second, the light write p99 was 5.7 and 5.2 ms, and 0.36% and 0.52% of reads waited.
The store pays with about 30% more reads while keys are cold, since a row is read beside each question to the directory, also for keys that turn out to have an owner.

| Rule taken out | What notices |
|---|---|
| A key whose grant is on its way is not lent | Seed 22, by an invariant |
| A batch with two loans of one key is not sent | `aKeyThatIsLentAgainOnceItIsVacantIsNotWrittenTwiceInOneCommit` |
| A vacant loan has no promise | `theLeadIsNotShownMeanwhileSinceAnyoneMayClaimTheKey` |
| The commit claims the loan's epoch | `theTransferNeedsNoGrantAndItsCallerTakesTheKeyBehindIt` |
| No grant is asked for during the loan | `itsLenderAsksForNoGrantUntilTheLoanHasEnded` |

1,500 seeds passed without each of the last four, whose scenes are in `VacantLoansTest`. Two of those scenes at first passed without their rules too: in one the key was vacant at the epoch that the store had already,
and in the other the second transfer never met the first.
