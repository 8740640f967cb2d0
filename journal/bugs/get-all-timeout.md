# `getAll` outlasted its timeout, or timed out with no fault

**Found by** model-run tests of the clients (X70), and under stress. With a timeout of 100 ms, `GetAllOutlastsTimeout` waited for seconds, since each of 10,000 rounds had its own.
`GetAllAfterSmallReads` asked for 630 MB in one round, since the table's last values had been small, and timed out.

The two pull in opposite directions. With one deadline, the second can never succeed in 3 s, though 0.6.0's manual lets it. Rounds that start small would cost every `getAll` round trips, and still meet large values after small ones.

**Fix.** The rounds share one timeout. It begins anew after a round by whose end a budget of bytes has come (4 to 16 MiB), and reads that timed out in that round are made again, in rounds that now know the size.
So a call on small values ends by its deadline, and one on large values takes at most one more timeout for each budget. The blocking and the asynchronous call now share `BulkGet`.

**Test.** `GetAllTimeoutTest`.

**That was not all.** All the reads of the first round are still asked at once. On a machine with a load of 400, `GetAllAfterSmallReads` failed in two runs of three, since too little arrived within one timeout.

## How short of CPU it must be

The program was run again beside busy loops, once for each row.

| Cores for servers and member together | Calls that failed, of 4 | In the control |
|---|---|---|
| 14, or 1 | 0 | |
| 2, with 10 loops | 0 | |
| 1, with 9 loops | 4, each after 3 s | 1, after 26 s |

So it shows where the control too is at its limit of 16 MiB in a timeout. By the code, the shard then spends that time on replies which its link drops. No fix was built. Few enough reads at once to help, about 32, would make a `getAll` of 10,000 small values
take 300 round trips. A shard that put off replies until its link has room would need a queue for each caller.

## The second round queued behind the first

A simulated link that carries one value after another showed the rest. The values of the reads that had timed out went on arriving, and were thrown away. The second round waited behind them, got nothing within its timeout, and ended the call.
Those late bytes now count as the call's progress, up to what its own missed reads can bring. A read of the store is also no longer cancelled while large values keep coming, so it keeps its share of the bytes.
`GetAllOnSlowLinkTest` fails without the first. Each late value still travels twice.

**The program still shows** on one core with nine loops, in 4 calls of 4. There the first round itself brings under 16 MiB in its 3 s.
