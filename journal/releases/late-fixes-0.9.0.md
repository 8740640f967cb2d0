# A test of three late fixes of 0.9.0

The fixes are d1837229 (no admission without the time), 349f5d51 (a small market) and 2fb8354d (a loan's wait). They were tested at 2732e3d4 on real processes, on a busy machine. No promise was broken.

## Retries among pipelined transfers

`testing/late/run SERVERS RetriesInLine ...`, of [this patch](../attempts/late-fixes-programs.patch), checks P1, P2, P6 and P9 on each key, and that transfers are whole. A planted wrong count fails it.
Each run takes 45 s, with pauses, reset connections, a throttled link and a killed replica. The machine had no `netem`, so the two runs with a star had no fault of the link.

| Servers | Members | Policy | Calls a second, each | Transfers answered |
|---|---|---|---|---|
| 0.9.0 | 0.9.0 | Adaptive | 400 | 100% of 59,025 * |
| 0.9.0 | 0.9.0 | Adaptive | 1,200 | 84% of 174,521 |
| 0.9.0 | 0.9.0, 0.8.0, 0.7.2 | Adaptive | 200 | 95% of 30,447 * |
| 0.9.0 | 0.9.0, 0.7.2 | Never | 150 | 98% of 23,124 |
| 0.7.2 | 0.9.0, 0.7.2 | Adaptive | 300 | 97% of 46,444 |
| 0.8.0 | 0.9.0 | Adaptive | 400 | 99% of 60,820 |
| 0.8.0 | 0.9.0, 0.8.0 | Adaptive | 400 | 49% of 59,985, and 77% of 60,028 |
| 0.8.0 | 0.8.0 | Adaptive | 400 | 79% of 61,046 |
| 0.9.0 | 0.9.0 | Always | 200 | 31% of 30,700, and 56% of 31,069 |
| 0.9.0 | Before 2fb8354d | Always | 200 | 37% of 30,524 |
| 0.9.0 | 0.8.0 | Always | 200 | 32% of 30,702 |

So the market still collapses under `ALWAYS_MOVE`, as it did before, and may until its last member of 0.8.0 has left.
The outside check of the record found nothing in upgrades under faults from 0.8.0 (345,930 calls) and 0.7.2 (295,091).

## Joins with a clock that is an hour ahead

In `FastClockJoins` no new member ended a key early, with servers of any of the three releases. Two scenes admitted nobody, and old members fared the same:
a member cut off from one coordinator of 0.7.2, which has no way through a follower; and two of three coordinators restarted while the third stays dead, which the restart rule forbids.
The first runs failed in the harness, which loaded libfaketime before it dropped root. Stale semaphores were a wrong guess.

Not forced: an admission that overtakes its time, and a later try that passes a lost request for a loan. PostgreSQL, timers and feeds were not run.

## A second reading of the tests

| Change | Verdict |
|---|---|
| fee2b359 | Stricter. Each order is replayed, and a search that gives up now throws, which covers the assertions that went |
| d1837229 | As strict. Two fake coordinators tell the time, as real ones do |
| 349f5d51, 2fb8354d | They only add tests |
| 5050dd51 | Looser than the [manual](../../docs/feed.md). It excused a missing old value by that value's whole size, and the manual only by the part that was replaced. Seeds 3010944 and 3011096 of `--feed` also pass when the shared start and end are left out |

By reading, `ChangeBody` counts its few bytes of header too, so it omits an old value slightly before the manual's 1 MiB.
