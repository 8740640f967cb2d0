# What the fixes of 0.7.0 to 0.7.2 cost

Several fixes touch the common path: a checksum and a copy for each log entry, a byte in each request that names its group, a second clock for expiry, and a flag for outdated types.

    ./leasehold lab run tidewater --members 16 --keys 200000 --rate 300000 --warm-up 30 --seconds 20 --seed 1

Three runs of each build alternated on one 32-core AMD EPYC virtual machine. The last column is how long its cores waited for their host during a run of about 90 s.

| Run | Build | Cores | Read p99 | Write p99 | Errors | Waited |
|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 11.5 | 1.0 ms | 5.1 ms | 0 | 7 s |
| 2 | 6b6e9036 | 13.3 | 2.3 ms | 8.5 ms | 0 | 177 s |
| 3 | 0.6.0 | 10.0 | 148 ms | 436 ms | 269 | 1,619 s |
| 4 | 6b6e9036 | 10.5 | 385 ms | among the errors | 10,649 | 1,084 s |
| 5 | 0.6.0 | 12.0 | 52 ms | 138 ms | 0 | 1,174 s |
| 6 | 6b6e9036 | 9.9 | 96 ms | 234 ms | 0 | 1,112 s |

No run had a violation. The host took a third to a half of the machine in the last four, so these runs do not give the cost. The new build had the worse latency in each pair, and the one
quiet pair suggests up to a sixth more CPU, though there too the host held the new build up more.

On a quiet host, with the same command and the fixes of 0.7.1 (1f6f98e2), that guess was wrong. The runs are in their order.

| Build | Cores | Median write | Write p99 | Members' memory | Waited |
|---|---|---|---|---|---|
| 0.6.0 | 12.6 | 2.33 ms | 6.37 ms | 4,920 MiB | 23 s |
| 1f6f98e2 | 12.5 | not kept | not kept | 5,115 MiB | 19 s |
| 0.6.0 | 11.9 | 2.08 ms | 5.12 ms | 4,941 MiB | 2 s |
| 1f6f98e2 | 12.0 | 2.01 ms | 4.51 ms | 5,119 MiB | 1 s |
| 0.6.0 | 12.1 | 2.11 ms | 5.57 ms | 4,911 MiB | 20 s |
| 1f6f98e2 | 12.1 | 2.08 ms | 4.70 ms | 5,128 MiB | 1 s |

No run had an error or a violation. At this rate the fixes cost no CPU that three runs can show, and about 12 MiB for each member. The output was cut too short to keep the new build's reads, or the writes of its
first run, which was its worst. The highest rates were not measured again.

The same command then ran with the fixes of 0.7.2 (b23a326c). The CPU is that of a whole run, with its loading, compiling and checking.

| Build | CPU | Read p99 | Median write | Write p99 | Members' memory | Waited |
|---|---|---|---|---|---|---|
| 0.6.0 | 1,390 s | 1.48 ms | 2.32 ms | 6.56 ms | 4,966 MiB | 50 s |
| b23a326c | 1,280 s | 1.16 ms | 2.11 ms | 5.66 ms | 5,069 MiB | 15 s |
| 0.6.0 | 1,198 s | 1.01 ms | 2.10 ms | 4.77 ms | 4,893 MiB | 3 s |
| b23a326c | 1,271 s | 0.98 ms | 2.06 ms | 4.51 ms | 5,105 MiB | 3 s |
| 0.6.0 | 1,192 s | 0.94 ms | 2.01 ms | 4.03 ms | 4,902 MiB | 2 s |
| b23a326c | 1,265 s | 0.97 ms | 2.04 ms | 4.38 ms | 5,052 MiB | 2 s |

No run had an error or a violation. The first run on each machine was also its slowest. Without it the new build took 6% more CPU. An earlier set of six runs, whose latencies I did not keep, gave 1,401, 1,268 and 1,271 s against 1,335, 1,337 and 1,300.

Not measured at all: the gateways' witnesses, a write under a caller's id, which encodes its argument once more, and the check on writing values with views or lazy fields.
Two costs are by design: a page of a scan waits 52 ms, and PostgreSQL's calls wait 1.5 to 2.5 s after a restart or promotion.
