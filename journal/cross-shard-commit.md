# Commits that span shards

## The problem

With four shards, three transfers in four touch two of them, and a hot bank's commit touches all. Members keep no
transaction log and may die at any point, so the shards must finish a commit among themselves. The next commit for the
same keys may come from another member the moment that the last is answered.

## Options

The rounds are counted, not measured. Only the second option was built.

| | Synced rounds before the answer | What it must remember |
|---|---|---|
| Two-phase commit with a separate decider | 2, or 3 if the start is logged | A record of each attempt |
| **One of the shards decides, and writes its own part in the same step** | 2 | Commits, until the others have finished |
| All shards prepare at once, and the commit has happened if all did | 1 | Commits and refusals, on every shard, until no late prepare can come |

The third saves a round. But whoever meets one of its locks has to poll every shard and bar those that have not
prepared, and we found no rule for dropping those bars that did not rest on a clock. It also locks the hot key. In the
second, the deciding shard (the home) takes no lock.

## How it works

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
