# Commits that span shards

## The problem

With four shards, three transfers in four touch two of them, and a hot bank's commit touches all. Members keep no
transaction log and may die at any point, so the shards must finish a commit among themselves. The next commit for the
same keys may come from another member the moment that the last is answered.

## Options

The rounds are counted, not measured. The second option was built first, and [the third](#one-round) in 0.5.0.

| | Synced rounds before the answer | What it must remember |
|---|---|---|
| Two-phase commit with a separate decider | 2, or 3 if the start is logged | A record of each attempt |
| **One of the shards decides, and writes its own part in the same step** | 2 | Commits, until the others have finished |
| All shards prepare at once, and the commit has happened if all did | 1 | Commits and refusals, on every shard, until no late prepare can come |

The third saves a round. But whoever meets one of its locks has to poll every shard and bar those that have not
prepared, and we found no rule for dropping those bars that did not rest on a clock. It also locks the hot key. In the
second, the deciding shard (the home) takes no lock.

## How two rounds work

The member sends the whole commit to the shard of its first key. The other shards check and lock their parts (round 1).
The home checks and writes its part and records the decision (round 2), answers, and tells the others. When all have
applied that, it drops the record.

- **An abort is never written.** An undecided attempt exists only in its leader's memory, and is named after the index of
  that leader's first log entry. No other leader can decide it, so to forget it is to abort it for good.
- **The home answers questions without a quorum round.** It knows the fate of every attempt up to its own reign. It says
  nothing about a later reign's, which is all that a deposed leader could get wrong.
- **A late prepare is harmless.** After a commit, its versions no longer fit. After an abort it takes locks, asks, and is
  told so. That is why a decision can be dropped with no timer.
- **Whatever meets a lock waits, and is not refused.** A refusal would cost the member a claim of up to a thousand keys.
  A claim or a commit asks the home at once, and asking aborts an undecided attempt, so there is no cycle of waits.
  A read conflicts with nothing, and asks only after 100 to 400 ms.
- **A backup** holds all shards' commits until no decision is outstanding, takes a view on each, and then checks that no
  hold was broken. Our first sketch released each shard as soon as it had its view; a released shard could then start a
  commit that reached another before that one's view.

## Cost

Two shards of three replicas, 2 million rows, 20,000 commits a second, single runs of 12 s. The 32-core machine had a
load average of 30 to 35 from other work, so trust the medians only.

| Commit | p50 | p99 | Cores, all six replicas | Of which the roles' threads |
|---|---|---|---|---|
| One key | 2.4 ms | 5.7 ms | 3.6 | 0.84 |
| Two keys on two shards | 5.3 ms | 22 ms | 4.8 | 1.5 |

50,000 of the second kind a second had a p50 of 8.4 ms at a load average of 60. The first ones after a long run of
single-key commits stalled for 300 to 900 ms, in both runs, while the JIT compiler was busy. A commit of 32 MiB took 0.27 s
on one shard and 0.45 s across two.

## Do the tests notice a missing rule?

Each rule was taken out in turn, and the scenario tests were run.

| Taken out | One test that failed |
|---|---|
| Reads wait for a lock | `aReadAndALookUpWaitForAPreparedWriteAndTheWindowCountsFromItsEnd` |
| Claims wait for a lock | `aClaimAbortsAnUndecidedAttemptForGood` |
| Commits wait for a lock | `theNextCommitIsNotRefusedByAShardThatHasNotHeardTheOutcome` |
| A decision in the log cannot be aborted | `aClaimCannotAbortADecisionThatIsInTheLog` |
| Silence about a later reign | `aDeposedHomeLeaderDoesNotCallItsSuccessorsAttemptAborted` |
| The decision is kept for the last shard | `theDecisionIsKeptUntilTheLastShardHasFinishedDurably` |
| A new leader announces old decisions | `theHomeLeaderDiesWithItsCallerAndTheDecisionInFlight` |
| Locks are in snapshots | `locksAndDecisionsSurviveSnapshots` |
| Old locks are asked about | `aPrepareThatArrivesAfterTheAbortCommitsNothing` |
| A resend is recognised, or joins its attempt | `aResendToTheNewHomeLeaderCommitsOnce`, `aResendJoinsTheAttemptInProgress` |
| A stale copy aborts nobody | None at first; now `aStaleCopyDoesNotAbortTheAttemptThatItMeets` |
| An attempt that was asked about waits for no lock | None at first; now `norDoTheyWhenEachWasAskedAboutWhileItsDecisionWasInTheLog` |

## What remains

While a home shard has no leader, the keys that its attempts have locked elsewhere cannot be read or claimed. Any atomic
commit has this wait in some form; here it lasts one election.

## One round

**How we knew.** On 32 cores `trades` had a write p99 of 21 ms at 225,000 calls a second. A scratch build stamped every step of every write, at its caller and at its owner.
We had suspected a thread's order, or loans. With 4 members at 56,000 a second, the slowest 2% of writes spent their time so, in ms on average:

| A commit across shards | One within a shard | Messages between members | A loan | A cold key | The key's commit before | A thread's order |
|---|---|---|---|---|---|---|
| 6.1 | 2.7 | 3.0 | 1.4 | 1.2 | 0.7 | 0.2 |

The p99 was 16.9 ms, against 9.2 for `tidewater` on the same busy cores, and the reads' was the same for both. So `trades` multiplies whatever tail a round has by nearly two. The simulation
agreed, and showed that one shard would remove nearly all of that. Slow reads were mostly ordinary forwards and reads of the store; under 0.2% of reads waited for a loan or a hidden lead.

**The design** (31a4117). The home prepares its own part, in a `Stage` step that lists the other shards, while they prepare theirs. When all have, it answers. It then logs the outcome and tells them, as before.
Only a new leader of the home has to poll, and a lock is still resolved by asking the home alone. What had stopped us was the deposed leader: its prepare may arrive after its successor's poll, and it would then acknowledge a commit that has been aborted.

| Against that | Outcome |
|---|---|
| The leader checks its lease before it answers | Not built. An acknowledged write would rest on clocks, which so far only reads do |
| It confirms that it leads | Not built. A round trip to followers that may be syncing takes back much of the gain |
| The home logs the whole commit, and its successor prepares it again | Not built. Twice the bytes, and two such attempts can wait for each other |
| A poll bars that attempt | Not built. Nothing says when a bar may be dropped |
| **A poll takes firm votes away from that whole reign** | Chosen. It is one number for each home, and is never dropped |

A vote that is not firm still counts, but the answer then waits for the logged outcome, which a deposed leader cannot log. So a home that has lost its log, and repeats old reigns, is only slower.
A firm vote also shows that the shard's group is at level 0.5 and can be polled. Until a leader has had one from a shard, it uses two rounds with it.

The answer now comes a round before the other shards hear the outcome, so a key's next commit often meets the lock. It is proposed again as soon as the outcome is proposed, and shares that round.
Our first version woke everything at that point, and a scan then missed an acknowledged write; `CrossShardTest` caught it. Telling the other shards at once was not built: they would have to remember a finished attempt for the polls.

**The cost** is one more step in the home's log, and a lock on the home's own key. If the home's leader dies while another shard is down, that key waits for that shard.

**The gain.** The simulation, with the traffic of `trades`, 16 members, two shards, CPU free and messages of up to 0.2 ms. A round was made to carry only what came before it began. Write p99 in ms, one run each:

| Calls a second | Mean round | Two rounds | One round | One shard | No transfers |
|---|---|---|---|---|---|
| 225,000 | 1.2 ms | 7.4 | 5.5 | 5.0 | 4.6 |
| 800,000 | 1.2 ms | 9.0 | 6.6 | 5.8 | 5.0 |
| 225,000 | 2.5 ms | 15.2 | 11.3 | | |
| 800,000 | 2.5 ms | 20.0 | 14.5 | | |

In the last row the read p99 fell from 2.9 ms to 1.1, since keys are lent for less long. Real processes, with one build and a scratch switch, in three alternating pairs on 10 cores of a busy machine:

    ./leasehold lab run trades --members 4 --keys 100000 --rate 25000 --shards 2 --seconds 15 --warm-up 28 --server-jvm=-Xmx1g

| | Write p50 | Write p99 | Read p99 | The store's cores |
|---|---|---|---|---|
| Two rounds | 3.3, 6.7, 6.1 | 11.5, 23.0, 21.1 | 3.5, 5.8, 5.9 | 2.2, 1.8, 1.9 |
| One round | 2.6, 3.6, 4.0 | 9.2, 15.6, 14.8 | 2.4, 4.9, 4.9 | 2.2, 2.1, 2.0 |

Two clusters that ran at once on those cores, and so were short of CPU, showed no gain in the p99: 19.8 against 20.7.

**Rules taken out,** each alone. The seeds are of `sim --fault ELECT`, and the tests are in `StagedCommitTest`, which also runs every race of `CrossShardTest`.

| Taken out | What notices |
|---|---|
| The answer waits for the home's own part | Seed 1 |
| A new leader polls, and does not just abort | Seed 124 |
| Nor does it just commit | Seed 193 |
| Neither a claim nor time aborts an inherited attempt | Seed 500 |
| A polled reign gets no firm vote | Seed 718 |
| Only a shard that gave a firm vote is counted on for polls | Seed 201, with a shard that starts on 0.4.1 |
| An abort is told only once it is logged | 2,500 seeds pass. `nobodyHearsOfAnAbortThatTheNextLeaderCouldOverturn` |
| Staged attempts are in snapshots | 2,500 seeds pass. `anAcknowledgedCommitSurvivesSnapshots` |
| So are the polled reigns | `aDeposedLeaderAcknowledgesNothingThatAPollFoundMissing` |
| An attempt that was aborted is not staged afterwards | `anAttemptThatWasAbortedWhileItWaitedForALockIsNeverStaged` |

With every rule in, 29,000 seeds passed, 16,000 of them with half of their faults on servers.
