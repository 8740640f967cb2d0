# Where a cold fleet's calls fail

This is the record of a patch that was held back from 0.9.0. It is in 0.9.1, with [further changes](full-machine.md).
The figures are of its first form, on 7ac5135c. [A review](#the-review) has changed it since.

## The problem

    ./leasehold lab run tidewater --cold --members 128 --keys 640000 --rate 96000 --seconds 40

On 32 cores this [failed 2.5 to 3.4 million calls of 3.84](queue-times.md#what-is-left), where 0.7.2 had failed 1.8 to 2.5.
To trace it, a throw-away build counted the messages sent and their reported queue times, and a script read each kind of thread's CPU every 10 s.

## The limit

The members' compilers keep the machine full for all 40 s. Each of 137 processes then gets 0.23 of a core, a shard's leader too, and its own compiler threads take much of that.
The serving threads of all six replicas of the shards had 0.13 to 0.25 of a core together. With `--server-weight` they took 0.5 to 1.2, and the same build failed 0.64 million calls.
So what counts is how a starved server spends its share. Class loading was not measured.

## The causes

| Seen in 40 s | Cause | In the patch |
|---|---|---|
| 2.4 million `Guess` messages, for 0.63 million reads of the store | A read that takes 100 ms asks the directory for an owner. That question was repeated at the next replica after 100 ms, however slow all were | No question while a measured queue explains the wait. Repeats wait for four measured round trips |
| 313,000 probes | Their rate was fixed | Each replica is asked no faster than it answers. A leader is not silent within its reported queue |
| 227,000 refusals by shards. With the two above mended, reads queued for 1,425 ms and commits for 78 | A shard answered 256 reads in a turn, and a starved one has few turns | The share grows with the turn's delay. No call is resent within the reported queue |
| The directory's queue was then 1.0 to 1.4 s, and 249,000 claims gave 161,000 keys | `ColdKeys` yielded only to the store's queue. By the code, a late grant makes a writer stand in and claim twice | It yields to the directory's too |
| In the simulation, callers filled the cores | A call that only joined a line still cost a turn | It waits for the engine's next turn |
| The shards' optimizing compilers had up to five times the CPU of their serving threads | Twelve compiler threads on 32 cores | Servers get `-XX:CICompilerCount=2` |

## Results

**Each figure is one run.** Each group of rows had a virtual machine of its own, and some hosts were busy. No run had a violation. The changes were not measured singly.

| Machine | Build | Millions of calls failed | Leases lost |
|---|---|---|---|
| 1 | 0.7.2 | 3.02 | 5 |
| | Before the patch | 3.38 | 7 |
| | That, with the servers' compilers at nice 12 | 3.00 | 0 |
| | That, with `--server-weight` instead | 0.64 | 0 |
| 2 | Guesses, probes, resends and two compilers | 2.43 | 0 |
| 3 | And the reads' share, the directory's queue, and no turn for a waiting call | 1.59 | 0 |
| | That, with the window's allowance of 800 ms raised to 6,000, up to a second in all | 1.72 | 14 |
| | The same, with `-XX:TieredStopAtLevel=1` in servers | 1.18 | 0 |
| | The same, with that option in members instead | 0.097 | 0 |
| 4 | The whole patch, before and after the next row | 1.46, 1.25 | 3, 0 |
| | 0.7.2 | 3.20 | 0 |

Two more runs on the second machine, with a far wider window, gave no figures: the checker refused their records, whose wall clocks disagreed by over 10 s.

The patch fails 39 to 46% as many calls as 0.7.2, and the aim was a third. Over half of the writes still fail. With only the quick compiler in members 2.5% failed, and the aim was 0.1%.
0.7.2 did worse here than in the earlier runs, so the gap to it was small. The likeliest cause of that gap is that behind a queue the newer build took 32,000 keys, and 0.7.2 took 171,000.

In `FullMachineTest.callersThatFillTheCoresByThemselves`, no write is answered without the patch. With it, over the required 2,800 are, on each of four seeds. Pacing the probes alone did not pass.

## Wrong guesses

- We took the members' windows to be too narrow, since they count the wait for a core as a queue. Wider ones only lengthened the directory's queue, and lost leases.
- Probes first shared one id, so the answer to an old one passed for a quick answer to the newest. A probe's id now carries its time.
- Lowering the servers' compiler threads needs `-XX:ThreadPriorityPolicy=1`, and gained little by itself.

## What else showed

- **A server whose turn outlasts the timeout does not recover, in the simulation.** Give a shard's three replicas one core at 2 ms a message, and offer 600 cold reads a second: none is answered, with or without the patch.
  Calls that time out tell their lane of no queue. The first form cut `rpc/Window` on a late reply's queue and then stopped sending, but the leader still stayed silent for over 10 s. Why was not found.
- **An overrun owner's long turn passes for silence.** `itsKeysAreReadAtTheStoreSoThatItsWritesGoOn` failed on 672ff7b3. The patch reads at the store once an owner has owed any answer for 100 ms, and waits longer for one that has reported a queue. Four seeds then passed.
- **`SlowStoreTest.aStoreThatSuddenlyTakesMostOfTheTimeoutFailsAFewCallsAtFirst` depends on its seeds.** Four of seeds 1 to 30 failed with the old probes, and four with the new. Each lost writes that began
  just after the test's 9 s, on keys used in the first 0.3 s of slowness. We infer that a fenced key's claim and then one commit for each lap hold up its fourth write.
- A first write reports only its commit's queue, and not that of its look or its read.

## A warm member's CPU

Six members made 750 calls a second each, on four cores that also ran tests. These are shares of 51,000 samples of the callers' and engines' threads. Nothing was changed on their basis.

| | Share |
|---|---|
| The load's thread sleeping and waking | 13.5% |
| The engine's thread in its selector | 12.0% |
| Writing to sockets | 11.7% |
| Reading them | 3.4% |
| Decoding and handling what was read | 12.9% |
| The end of the engine's turn, which runs local writes and commits | 17.9% |
| Admitting and routing a call | 7.1% |
| The kernel, within all of these | 35.4% |

## The review

- The first form left up to 4 s between probes of a lease group that had been slow. A member's sightings go with those probes, to coordinators that listen for one second after a restart.
  It also held back a lost call to that group for twice the reported queue. Both are mended, each with a test that the first form fails.
- The cut of `rpc/Window` and the stop on sending are gone. They had not cured the case that they were for, and a call made during the stop set no timer.

Each part was then taken out by itself:

| Without | What fails |
|---|---|
| The pace of probes and resends | Four tests in `RpcTest`. In one, 100 calls send 300 requests |
| The wait before a guess | 1,086 guesses are sent, in place of none |
| Yielding to the directory's queue | 2,500 keys are asked for, where 1,250 are allowed |
| The growing share of reads | 8,969 reads of 15,000 are answered |
| No turn for a waiting call | 926 writes are answered, where over 2,800 are required |
| The patience with an overrun owner, in `Peers` | Nothing in `FullMachineTest` |

## Before the patch is used

- **It fails `MarketTest.separateMarketsEachHaveAHome`:** all four markets gather on one member, for 2 of seeds 1 to 12. None fails without the patch.
  Seed 1 passes once a waiting call has its turn again and `Lane` its former timer. Why was not traced, and so few seeds do not rule out chance.
- `Gate` goes by the shard's usual lane. By the code, a large call or a write for an owner's lane can then wait up to 134 ms for no reason.
- `ShardOutage.isCrowded` goes by the last read's queue, however old. If the shard then pauses, a read may ask for the owner a second late.
- The change to `Peers` needs a test, or should go.

The first form passed the lint and the simulation's other 456 tests. The present one has run only `RpcTest`, `FullMachineTest` and `MarketTest` of the JUnit tests.
Neither has had the servers' tests, `FullMachineStarvesServers`, or any lab run with faults. The cost in failover times, in a shard's restart with two compilers, and in the rates of 16 busy members is unknown.
