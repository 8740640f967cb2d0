# What the checks of 0.8.0 found

Each tester was a model that had not written the code. The programs of the fixed finds, and those that replaced earlier programs, are in
[a patch](../attempts/fixed-fault-programs-0.8.0.patch) for `testing/faults`. Some need helpers that 0.7.2 has there.

| Subject | Finds | What held |
|---|---|---|
| Values and tables' entries | 22, and 8 more from a second tester of the fixes | About 100 Java and Kotlin classes beside a member of 0.7.2; two runs of mixed builds under faults |
| Beginning, rebuilds and repairs | 6, of which one lost writes and one gave stale reads; 1 more from a second tester | 168,000 answers through upgrades, rebuilds and wrong folders |
| PostgreSQL | 6, of which one gave a stale read | 700,000 answers through failovers, copies and outages of the coordinator |
| Elections, detours and stuck functions | 2 outages | Groups of three, five and six on old and empty disks; 340 cases with one slow call |
| [The changed tests](second-reading-0.8.0.md) | 3 that uncovered what 0.7.2 prevented | |

Of those three, the zero in a result is fixed, and the other two are narrowed and open. The reader did not accept the tests that let a rebuilt copy be stored.
Refusing the whole class again would close that, and bring back the outage in which one canary stops all purchases. The design that has neither is to refuse the *new* build its field
while old builds use the table. It is not built.

**Defaults are the codec's last guess.** Most of its finds, and most of what is open, come from a field that is left out and a default that is found by running a creator on sample arguments.
Always storing every field would end them for new values. It was not done because 0.7.2 then cannot read some of those values. That reason ends when 0.7.2 may no longer join.

**Late fixes need the whole suite.** A fix that passed 300 seeds [broke rolling upgrades](../bugs/half-upgraded-shard-confirms-nobody.md), which seed 496 showed.

## A record of clients' calls

These ran at eaa68b0d, before the last fixes, on a busy machine.

| Run | Result |
|---|---|
| Bundled store, upgraded from 0.7.2 in any order, with every fault, seed 8101 | Incomplete: it added a shard in the middle of the upgrade, which now waits until that is over |
| The same, with no change of shape | No violation in 800,218 calls under 30 faults |
| PostgreSQL, through gateways and directly, seed 8102 | No loss or wrong answer in 595,801 calls under 22 faults. **One call was unavailable** |

That call was a `compareAndSet` under an id, by a direct member under `ALWAYS_MOVE`, 2.2 s after the lease group's leader was stopped. It ended as not applied after 3 s, and other writes to its key waited for the
last 2 s of that. The cause was not found, nor is it known whether 0.7.2 does the same.

Of 50 earlier fault programs on the core, the servers, operators and outages, 47 pass. Two need a running process of 0.3.0 or 0.4.1, which is refused. `SlowStore` waits for its shard to be ready before
the shard's listed address answers, and the coordinator must now reach it first. It passes with those two steps swapped.

## What it costs

    ./leasehold lab run tidewater --members 16 --keys 200000 --rate 300000 --warm-up 30 --seconds 20 --seed 8111

The builds alternated on a 32-core virtual machine. The last column is how long its cores waited for their host. No run had an error or a violation.

| Build | Cores | Read p99 | Median write | Write p99 | Waited |
|---|---|---|---|---|---|
| 0.7.2 | 14.5 | 2.9 ms | 2.4 ms | 9.1 ms | 59 s |
| a023799c | 14.1 | 2.3 ms | 2.4 ms | 7.9 ms | 4 s |
| 0.7.2 | 15.2 | 4.3 ms | 4.6 ms | 15 ms | 109 s |
| a023799c | 13.5 | 29 ms | 7.0 ms | 89 ms | 298 s |
| 0.7.2 | 14.7 | 18 ms | 13 ms | 62 ms | 528 s |
| a023799c | 14.5 | 8.7 ms | 2.6 ms | 31 ms | 540 s |

It takes no more CPU. The host was too noisy to compare the tails.
