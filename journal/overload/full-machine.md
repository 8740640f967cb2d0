# What a full machine wastes

## The problem

[An earlier patch](cold-fleet-traced.md) closed the open loops of a cold fleet, but still failed 39 to 46% as many calls as 0.7.2, where the aim was a third.
With it, `FullMachineStarvesServers` answered 2.3% of its writes, against 1.9% without.

A throw-away build counted each lane's starts, timeouts and queue times. The cold fleet ran at a quarter of its size, on 8 cores of a busy machine, with the servers' sessions at nice 3 to mimic their share:

    ./leasehold lab run tidewater --cold --members 32 --keys 160000 --rate 24000 --seconds 30 --shards 1 --directories 1 \
      --member-jvm=-XX:ActiveProcessorCount=32 --server-jvm=-XX:ActiveProcessorCount=32 --server-jvm=-Xmx1g --server-jvm=-Xms1g

Compilers took half of the cores in its first 18 s. The shard's serving thread had 0.05 to 0.1 of a core.

## The causes

| Seen | Cause | Fix |
|---|---|---|
| Only 22% of a cold fleet's reads were local | Behind a queue few keys were taken, and a first use that took none was forgotten | A key that is used again is always taken. Only first uses yield |
| 88 writes were out for 5 reads, and four writes in ten timed out. On the full machine, windows for writes stayed at 2 to 4 | A timeout's cause was guessed. One guess widened the window, and the other cut it to its least | A timeout moves no window whose answers report a queue |
| Up to 1,200 writes in 4 s started at an age of one second, and most timed out | After 500 ms with no turn, the limit counted as unneeded. The next answer opened the window to the whole line | The limit stays while it holds a call |
| Writes started with 500 ms left, and needed 600 | A few slow answers are over 500 ms apart. Each gap passed for a pause, whose calls are waited out | A pause is also four usual round trips long |
| A starved shard got 2,000 reads a second, for 250 commits | A read that waited for an owner asked the store too, whatever its queue | It first waits for three times that queue, and at most a second. A silent owner ends the wait |

The third and fourth fix together cut the full machine's timeouts of writes from between 600 and 1,900 in 4 s to under 300. The fifth took about a fifth of the shard's reads.
Each has a test in `LaneTest` or `FullMachineTest`, and those fail with the five taken out.

## Results

**Each figure is one run,** and none had a violation.

| At a quarter of the size | Thousands failed, of 720 |
|---|---|
| 0.7.2 | 617 |
| 0.9.0 | 569 |
| The earlier patch | 291 |
| **With the five fixes** | 237 |
| The earlier patch, with the servers' optimizing compiler and store writers at nice 10 | 215 |
| That, with the first two fixes | 169 |
| That, with the window's allowance at 2,000 ms for 800 | 193 |

At full size, on a 32-core virtual machine, the rows ran in turn. Its host was busy during the first column.

    ./leasehold lab run tidewater --cold --members 128 --keys 640000 --rate 96000 --seconds 40

| Millions failed, of 3.84 | First | Second | Third | Leases lost |
|---|---|---|---|---|
| 0.7.2 | 3.32 | 2.26 | 2.09 | 0, 1, 2 |
| **150bd9a2** | 1.11 | 0.75 | 0.75 | None |
| As a share of 0.7.2's | 33.4% | 33.2% | 36.1% | |
| That, with `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=7` in servers | 0.95 | 0.75 | 0.60 | None |

So the aim of a third was met in one run, and just missed in two. The last row's options are not shipped: their gain is within the spread, and the JVM warns of them unless it runs as root.
With them, 16 members held 750,000 calls a second with no error and a write p99 of 9.5 ms, in one run. 0.9.0 had 7.6 to 8.5 ms on another machine.

## What failed

- **Not counting an answer that is quicker than its own engine's queue.** Such reads never leave the member, and keep the window wide. Without them 4.3 to 8.2% of the full machine's writes were answered, but in two runs of three a tenth fewer of all calls.
- **A wider allowance on top of that.** At 1,200 ms, 5.9% of the writes were answered, and at 1,700, 8.4%. All calls fell further.
- **Backing off every unanswered probe,** as the earlier patch did. `BacklogTest`'s first case then failed 7 seeds of 60, against 3 on 0.9.0. With no back-off, `callersThatFillTheCoresByThemselves` answered no write.
  So probes back off only if the replica's answers were slow, or the caller is short of CPU itself.
- **More patience with an overrun owner** had no test, and is gone.
- **We took `MarketTest`'s failure for the patch's.** Two of its cases on 16 seeds failed once with the patch, and once on 0.9.0, where all markets gathered on seed 16.
  The new failure was the test's own: it counted a key on its way as a seventeenth owner.

## What is left

- **`FullMachineStarvesServers` still shows.** With all five fixes the counting build answered 3.2% of its writes, where a tenth is required, and 76% of all calls. 150bd9a2 answered 2.1% and 69%, and 0.9.0 had answered 1.9% and 77%, all on a busy machine. So no gain is shown here, though few calls time out now.
  Each process has 0.04 of a core, and in the measured 15 s compilers take over a fifth of the machine. A commit reports a queue of about 300 ms, which half the load did not shorten, so we take it for the wait for a core.
  That allows a window of about five writes. In runs that went on for a minute longer, up to a fifth of the writes were answered.
  With `--server-weight` two runs of three passed, and the third answered 7.5%. Three runs without it on that machine had not ended after 140 s, and were stopped.
- **`BusyMemberLosesLease`** was not worked on. By arithmetic, 1,500 busy threads with slices of 3 ms make a round of 4.5 s, which outlasts a lease. Another thread would wait as long, and a library cannot raise a priority.
  Another process could renew, but would keep the keys at a member that answers nobody.
- `Gate` goes by the shard's usual lane. By the code, while that has a line, a large call can wait up to 134 ms for no reason.
- Fleets of 400 and 1,000 on one machine, and the lab's faults, were not run with these changes.
