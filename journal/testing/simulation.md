# The seeded simulation

## The problem

The promises break only when several rare things meet: a reply is lost, a thread stops at one instruction, a lease
ends just then. Real processes meet few such moments in an hour, and never the same one twice. So the production member,
coordinator and shard classes also run on one thread, on virtual time, with every choice drawn from a seed.

    ./leasehold sim --first 1 --seeds 100000 --threads 10
    ./leasehold sim --trace 1375 --key k0

A run has 2 to 5 members, 2 to 6 keys, up to 3 shards and 2 directory partitions. Each seed switches on its own subset of
12 kinds of call and 19 kinds of fault, and draws its own loss, delay and clock rates. A storm is followed by a calm, in
which every key must serve from every member within 10 s, old requests are retried, all keys are released, and every
process is restarted at once.

## What is checked

| Check | How |
|---|---|
| P1 | Whatever an answer shows or wrote is in the store's audit at that moment, and reads back after the restart |
| P2, P7 | One serial order of all requests, over all keys, explains every answer and agrees with the order of commits |
| P3 | Each commit in the store's audit has the epoch of the key's last claim; epochs and versions only rise |
| P4 | No call outlives its deadline, leaving out the time for which its process or engine was stopped |
| P5 | At each grant and expiry in the coordinator's audit, the old owner's lease has ended by its own clocks |
| P6 | No request lands twice, and every retry gets the first answer. "Not applied" never lands |
| Recovery | Every key serves again, retries settle within the retention time, and a run with no fault has no error |
| Leaks | An idle cluster holds no key or call, waits for no timer, and sends only what keeps leases |

## Decisions

**A value is the list of the requests that wrote it.** Writes fold into one commit, so the audit alone does not show
their order. A list does, and makes every read name the write that it saw. A put or a delete still hides what came before
it in the same commit, so a search is needed for the rest.

**The search is bounded by the audit.** Over the callers' records alone it gave up on 1 seed in 15,000, at 2 million
positions. Holding it to each key's order of commits fixed that seed, but the search was still over 40% of the samples in
a profile. A write now also counts as starting when it landed. It gives up on 2 seeds in 100,000, at 300,000 positions;
those runs are counted, and all other checks still apply to them. Placing an unanswered write only where it explains an
answer raised one false alarm, for a delete of two keys, so an objection is now confirmed by a wider search.
That search was [replaced in 0.9.0](../bugs/search-missed-an-order.md), and one that gives up now fails its seed.

**A thread can stop in mid-call without there being threads.** A reading of the clock may run the rest of the world before
it returns. That stops a reader between loading a value and checking its lease, or an engine in mid-turn. Only one thread
is stopped like this at a time, and only in members.

**The log is a model, not Raft.** It has one true log and one true leader, of which replicas learn late. That is cheap
and can be as nasty as `ReplicatedLog` allows, but it says nothing of the real replication layer.

**Reads follow answers.** Random traffic seldom reads at the owner in the 50 ms after someone else's answer, which is the
only time that a stale value shows. Before such reads were added, 25,000 seeds had passed with the second bug below
in the code. Now seed 1375 shows it. They also brought the wait of a direct read from seed 421 to seed 47, and the runner's
held reads from not caught in 4,000 to seed 1373, though other changes to the mix came in between.

## Bugs that it found

| Bug | Found by | Fix |
|---|---|---|
| A receipt dated by a wall clock that was ahead was later forgotten, which put the key's "forgotten up to" mark in the future. Every write to the key then ended as unknown until that time came | Recovery, seed 1281, then about 1 seed in 1,500 | c9b5cd0: old receipts go to the archive, and only the store's horizon forgets. The cost is one archived receipt for each reload of a key that is written again 10 minutes later |
| **A stale read.** A retry's look-up found the receipt of a commit whose owner had not yet heard that it landed. The caller got "applied", and then read the old value at that owner | P2, seed 2941, by luck: in a run meant to test another rule | 2d1bc50: an archived receipt is answered only after a commit of the answering owner's own |

A seed names a run of one commit only: any change to a message moves all that follows. So each bug also has a named test in
`FaultScenarioTest`, which fails with its fix taken out. At c1a4d5f, seeds 620 and 1375 show the two.

It found three more:

- An asynchronous call's future did not complete while the engine hung. The lease keeper now ends overdue calls.
- A new shard believed its first leader's wall clock, however far ahead; see
  [silent-losses.md](../replication/silent-losses.md#a-new-shards-first-clock-is-far-ahead).
- Under `ALWAYS_MOVE`, a write whose id needs a look-up can chase the key until its deadline, with no fault at all. That
  was left as it is.

## Taking out each rule

Each rule was taken out alone, just before c1a4d5f, and seeds were run from 1. The last column is the lowest seed that
failed. All lie among the 2,000 that `mvn verify` runs.

| Rule taken out | Caught by | Seed |
|---|---|---|
| An entry checks the lease that loaded it (instead: the member's present one) | P2 | 970 |
| A repeated grant to the same member has a fresh epoch | P5 | 1 |
| A claim fences older commits | P3 | 205 |
| A claim fails below the stored epoch | P3 | 32 |
| A reply counts only for a waiting request: a dropped acquire or claim is cancelled | Leaks | 1 |
| The same: call and loan numbers start at random | P1 | 8 |
| Before it releases an unknown epoch, the holder stops acquiring and serving | P5 | 643 |
| A commit with an unknown outcome is not assumed to have failed | "Not applied" landed | 7 |
| The store recognises a resend of a commit that landed | **not caught in 8,000** | |
| An owner shows the old value for at most 50 ms | P2 | 18 |
| A direct read waits that time out | P2 | 47 |
| A direct read is a linearizable store read | P2 | 61 |
| A direct read waits for a prepared commit | P2 | 219 |
| Loans have ids | Versions | 420 |
| A lender that hears nothing fences the key | P2/P7 | 16 |
| A transaction's refusal is validated | P1 | 21 |
| A read-only transaction is validated | P7 | 1760 |
| An abort is final for that attempt | Versions | 4 |
| The runner holds back reads of its own keys | P7 | 1373 |

Recognising a resend is not needed for safety as the member is built. It takes "false" to mean only that this copy did not
land, claims the key anew, and finds the receipts. The rule saves that grant and claim.

Direct reads were not yet shared. At 6a4602b, letting one join a store read that was sent before its call began was caught
by P2/P7 at seed 842. Not tried: the three rules for a restarted replica, which are below the simulated log.

Rules of less note, taken out in the same way:

| Rule taken out | Caught by | Seed |
|---|---|---|
| A read checks the lease | P2 | 24 |
| A lease counts from the request, not the reply | P5 | 25 |
| The 2% margin for clock rates | P5 | 25 |
| The wall clock ends a lease too | P2 | 67 |
| A quorum confirms the leader before a renewal | P5 | 32 |
| A repeated forward is dropped | P2 | 87 |
| A receipt stays while a copy of its request may be on its way | P6 | 4 |

## The concurrent read path

`ReadPathTest` has Lincheck run a reader of `Entry` against the engine's four kinds of change, in up to 500 orders each.
With the reads of the window and the value swapped, two of the four fail. Lincheck's model is sequentially consistent; the
fields are volatile, and the test would not notice if they stopped being so.

## The long run

Seeds 1 to 100,000 passed just before c1a4d5f, in 167 s on 10 threads of a busy 32-core machine: 44.8 million calls,
12.6 million commits, 593,000 faults, 74,000 expired leases and 14 days of simulated time.

Not simulated: Raft, RocksDB, PostgreSQL, sockets, the blocking API, a rebuilt coordinator, backups (until [later](#backups)), and load high enough to
fill the servers' queues.

## 155,000 fresh seeds after the engine's rebuild

Runs of 4,000 to 6,000 seeds had passed all along. Seeds 5000001 to 5155043 then showed 15 failures of seven kinds, so each kind comes about once in 70,000 seeds.

| Seeds | Cause |
|---|---|
| Six stale answers | The simulated log: see [the leader lease](../replication/leader-lease.md) |
| 5061470 | A wall clock set back during a suspension: the same entry |
| Three writes out of order | [An engine that fails](../calls/write-order.md#an-engine-that-fails) |
| 5094445, 5131183 | `close` never ended, after an allocation failed at its first step or its last |
| 5098167 | The test. An owner of 0.3.0 answers "unknown" to the retry of an update whose large result was not kept. The test allowed for that only with bulky values, and a small one had grown. It now finishes the upgrade, and demands that the retry settles then |
| 5038828 | Transfers deadlocked through a lender of 0.3.0, and timed out (20a10f7) |
| 5072440 | [Transfers that shared no commits](#the-last-three-seeds) |

Seeds 6000001 to 6100000, after all of those fixes but 20a10f7, showed three more.

| Seed | Cause |
|---|---|
| 6083597 | A transfer took effect after its thread's next write. The engine stalled for 4 s between sending the call to itself and taking it, so its budget began anew. A call to the member itself now carries a time too |
| 6074161 | The test: see below |
| 6093061 | The test: see below |

With 6083597 mended, seeds 7000001 to 7100000 pass.

## The last three seeds

All three ended a call unanswered in a run "with no fault". They replay at 1a0f6eb only, so each has a named scenario. The first guess for the two
transfers was a deadlock. The traces showed none: in both, the store had stopped twice. One round of a simulated log in a hundred stalls, for up to 2 s, in
every run, and the check did not know of it.

| Seed | Cause | Change |
|---|---|---|
| 5072440 | Two stalls took 1.4 s. The rest went on one thread's transfers, at one commit each. The first key's owner lacked the procedure, so each borrowed both keys, and went on doing so after one of the keys had moved to the caller | The system. Such a transaction runs on a key that its caller serves, if there is one, and shares loans and commits. The call that had timed out took 1.4 s |
| 6074161 | Two stalls took at least 2.7 of the call's 3 s, and it had to follow its thread's earlier writes. "Not applied" was right | The check. A call may fail only if stalls covered over 2 s of it, which no single stall can. It also showed loans being fenced for a slow commit; see below |
| 6093061 | A member of 0.3.0 retried a large update, whose result is kept only as a digest. That release has no word for "applied, result gone", and hears "unknown", as the changelog says | The check. It takes that answer as "applied", which the history must bear out, and demands a cause for the lost result. Bulky runs with old members used to be exempt from it, and no longer are |

With only the two changes to the check, 5072440 still failed at 1a0f6eb, and with only the change to the system it passed. Keeping whole results while any old
member lives would have mended 6093061 in the system, but no owner knows all the members, and the answer is true.

## A key's tenure

Standing in was a flag on the entry, and a presumed claim a flag on a batch. Taking out the rule that a member which stands in lends nothing passed every
test: harm needs an earlier loan of the same epoch to meet the new one in one commit, which no seed arranged. Both are now values of `Tenure`. Lending,
sharing and resting need `GRANTED`, and three invariants tie the tenure to the epoch, the pending grant and what readers see. So a seed need only reach the
step, not its harm: without the rule, seed 1 failed, as does a scenario.

`KeyStateTest` makes all 22 transitions, and fails if one is added without a path. A run of 1,000 seeds fails if it misses one. The rarest in seeds 1 to 1,000
were `OUTBID`, 76 times, and `STAND_IN`, 476.

## A slow store

In seeds, `SLOW_STORE` delays every answer by 100 ms up to nine tenths of the timeout. A seed has too few calls to judge goodput, so `SlowStoreTest` does: 5,000
calls at 250 a second, with a store that is slow for 15 s. Admission's window was the known cause. With that window taken out, three more showed. Each figure is
failed calls in one deterministic run.

| Cause | Change | Gain alone |
|---|---|---|
| A caller resends after a second, and drops the first copy. The owner answered the second copy only after the key's *newest* batch, by when it had been dropped too | It waits only for the batch that holds the receipt | Commands on 30 keys at 1,200 ms: 2,022 to 0 |
| A lender fenced after 1 s, which adds a slow claim and voids the open batch | It allows twice the store's slowest recent answer on top | Mixed calls at 2,500 ms: 822 to 121. Transfers into three keys at 600 ms: 24 to 2; at 1,200 ms: 3,172 to 1,532 |
| An owner whose commit took 2 s handed the key to a caller who had asked for it before the store turned slow | Only a call of the last second counts | Mixed calls at 2,500 ms: 71 moves to 0, and about 310 failures to 121 |

Two guesses were wrong. Letting the hand-over wait for the store's recent pace changed nothing, since it strikes before the first slow answer. Not resending at
all did no better than the first change.

What still fails is arithmetic, or the onset. A write behind another commit needs two answers, an update behind its thread's last one four, and a lent key serves one
borrower for each commit. And until the store has answered once, slow looks like cut off: those 121 calls all began in the first 6 s.

The lab's `slow-store` holds the answers back inside each member, through the hook that wraps its actor. A relay would have put every run's traffic through one more
process, and `tc` needs privileges. So the audit, whose members have no hooks, lacks this fault, and it does not reach direct connections to PostgreSQL. Shares of
writes that succeeded, in single runs of 10 s a step on a busy machine:

| | 100 ms | 600 ms | 1,200 ms | 1,800 ms |
|---|---|---|---|---|
| `tidewater`, 10,000 a second, the old admission | 100% | 80% | not run | not run |
| The same, with no window | 100% | 100% | 99% | 85% |
| `trades`, 5,000 a second, no window | 99.9% | 93% | 79% | 67% |
| `twobanks`, 500 a second, no window | 100% | 100% | 31% | 26% |
| `hotkey`, 500 a second, no window | 99% | 69% | 33% | 21% |

The first bar was 99% at 600 ms for every workload, and `trades` missed it. The lower bars for contended workloads were set after these runs, and only guard against a collapse.

## 300,000 fresh seeds on 0.5.0

Four failed, among 100,000 from 31,000,000 and 200,000 from 32,000,000. One was a wrong answer.

| Seed | Cause | Change |
|---|---|---|
| 32017352 | **P9.** A thread made a transfer, repeated a request that had finished, and made another transfer. The repeat was answered from its receipt while the first was still committing. The last one names only the write just before it, so it counted as in order, and waited in its key's queue. The commit was aborted, the first came back behind it, and they swapped | The system. A job counts as ended only if the one that it follows has. Otherwise its followers are turned away, and are sent again behind the right write |
| 31069382 | A shard's leader slept through the addition and removal of its move's target. It woke deposed, and took the removed group's standing answer for a session, which threw | The system. Any other answer ends the move |
| 32039297 | A false alarm. An unanswered transfer had deleted two keys, and only one of them showed it. The narrow search cannot find that order, and the wide one ran out of positions, so the objection stood | The check. It first tries each such transfer alone. An objection still stands unless an order is found |
| 32037129 | A transfer ended as not applied with no fault. Its member had not registered the procedure, so each of its thread's transfers borrowed both keys and had a commit to itself. Rounds took 14 ms, two other members used the same two keys, and the line outlasted 3 s | **None.** Such transfers could share commits on a key that their caller serves, as those that an owner sent back do. That needs a job which carries its code and does not borrow its own key |

Our first reading of 32039297 was a key lost in a change of shape, since the read that did not fit followed three moves. The store's record showed the delete.

Holding the repeat's answer until the write before it is durable would also mend P9. We did not, since a repeat on a busy key would then wait for ever later commits, which is why it is answered early.
The fix changes the seed's course before the race, so the seed proves nothing about it. A trace of the old code's jobs confirmed the cause, and `JobsTest` has both forms of it.

Another 300,000, from 33,000,000, ran on those fixes and the one-round commit. Two failed.

| Seed | Cause | Change |
|---|---|---|
| 33250601 | A lambda waited until its deadline with no fault. The retry behind it in its thread had run aside, which holds back the key's next reservation until that try is over. The retry was redirected and blocked behind the first, which had met a conflict and needed that reservation | The system. A try is over whenever its write is blocked, not only at its first send. `OrderScenarioTest` has the scene |
| 33296942 | A stale read, from a suspended leader whose wall clock was set back by about as long. That breaks the stated assumption on clocks | The system. [The gap](../replication/leader-lease.md) at a leader is now 10 ms, not 490 |

With those mended (6fc9cb0), 100,000 from 34,000,000 passed. Of 200,000 more, from 35,000,000, two failed for one reason.

| Seed | Cause | Change |
|---|---|---|
| 35080915, 35100304 | **A wrong result.** A lambda had landed unanswered, and was blocked behind an earlier one. It ran again on that one's next reservation, which replaced its first try without noting it. The key had been erased, so the receipt had no result, and the caller was told that of what seemed its only try. Nothing was applied twice | The system. Every new try notes the one that it replaces, so the caller now hears `AlreadyAppliedException`. `OrderScenarioTest` has the scene |

With that mended (02d81d1), 200,000 ran from 36,000,000. Only 36168786 failed, as 32037129 had: both members lacked the procedure, rounds took 17 ms, and a line of transfers with a commit each outlasted 3 s. Such transfers [now share commits](../calls/shared-loans.md#a-lead-that-is-borrowed-too).

So about one seed in 100,000 still finds something, and a single run of 100,000 that passes says little.

## Backups

A reader had found that [a backup could hold half a transfer](../releases/independent-check.md#a-backup-could-hold-half-a-transfer), and no run took any. `BACKUP` is now one of the faults, since it holds commits back.
It runs the command's own code, which blocks, so the world runs on inside each of its calls. Calls, elections and other faults are put between its steps, and a third of the seeds change shape meanwhile. After the storm one more backup must succeed.

Each file is restored into one to three new shards. The obvious check was a list: gold conserved, each transfer on both keys or neither, nothing confirmed missing. One comparison is stricter than all three.
The simulation knows the order in which commits were decided, and the restored values, versions and ledgers must equal the state after one of them, at a moment while the command ran. Every receipt archived by then must be found too.

| Rule taken out | First seed of `--fault BACKUP` that failed |
|---|---|
| A staged attempt keeps a shard from holding still (the reader's finding) | 759 at a694875 |
| All shards must have the same map at the cut | 374 at 942f0f9: a key was missing |

With both in, seeds 1 to 6,000 restored 50,739 backups, among 26,659 changes of shape, and none was wrong. One command in ten failed, and said so.

Two seeds could take no backup after the storm. Their cluster file listed a running shard whose addition had been refused. Such a shard answers nothing, so the command waits out its patience and blames that shard. It is right to fail,
so the last backup now uses a file without it. Its message could be better.

## 95,000 fresh seeds with backups and hidden suspensions

Seeds 37,000,000 to 37,094,999 ran in batches, each on the newest code of its time, up to 1f2258c. Only the two above failed, 37007360 and 37007807, for the check's own fault.
At one finding in 100,000, that is too few to say that none is left.
