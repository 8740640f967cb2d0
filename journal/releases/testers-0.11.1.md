# The last check of 0.11.1

Models that wrote none of the code checked 40f1912b, on fresh seeds. The only later change to the product is 25ebc3a3, which mends a failed seed. Other work kept the load average of the 32 cores at 35 to 95, except in the fleet's run.

## Records of clients' requests

Each run had 520 s of faults under a light load of four members, and one seed. None lost data or answered wrongly.

| Store | Seed | Calls | Faults | Violations |
|---|---|---|---|---|
| Bundled | 7412911 | 1,456,715 | 44 | None |
| Bundled, rolling from 0.9.1 | 7412912 | 1,556,592 | 52 | None |
| Bundled, TLS and six replicas | 7412913 | 1,113,006 | 22 | 14 calls and 2 items were late or failed. Up to 24 servers shared 10 cores; that cause is inferred |
| PostgreSQL | 7412914 | 1,217,554 | 54 | None |
| PostgreSQL | 7412915 | 1,135,284 | 54 | None |
| PostgreSQL, rolling from 0.9.1 | 7412916 | 1,209,339 | 58 | 6 calls were late or failed, while every process still ran 0.9.1. Three members had `ALWAYS_MOVE` |

## 400 members

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --seconds 40 --faults mixed --seed 7412917 --history --feed --timers

The check of 7.7 million operations found no violation, and none of 1,000 chains of timers broke. The seed drew an overload of five times the capacity, on a machine that also ran the servers.
3.6 million calls failed, nearly all then, and 116 leases were lost falsely. Timers ran up to 111 s late, and changes came after 10 s in the median and 24 s at most. A cut-off member's keys took no write for 6.1 s. None of these was traced.

**The run failed its checks of history and of the feed, with 200 violations each.** Those are the lab's. With `--tuned` and over 64 members, `Worker.rehearse` writes once to each of the last 200 keys before history is turned on.
With no fault, 65 members give the same 200, and 64 give none. Those keys' later history went unchecked, and the lab is not mended.

## Seeds, releases and the README

- 72,500 seeds ran, where 100,000 were wanted, and 5,000 more on 25ebc3a3. Two failed. One was [a move that never opened](../bugs/move-opened-under-no-generation.md).
  The other, 10704647699 with `--expiry --feed --timers --rolling`, is the checker's: it reads history, runs on, and then objects to a later, correct expiry in the feed. It is not mended.
- The folders, backups and PostgreSQL databases of all twelve releases from 0.4.0 on opened whole.
- The README's demo, cluster, first program and installation worked from a fresh clone.
- On the earlier 0e49e6ec, 145 of 181 programs for faults of older releases ran once, and 142 passed. One shows `FiveReplicasWaitForZone`, and two need behaviour that 0.8.0 removed.
