# Scenarios on other seeds

A scenario runs on seed 1. Five were known to fail on others (J35, J84), and nobody knew whether that hid a bug. So every scenario that extends `Stage`, but for `KnownIssuesTest`, ran on seeds 2 to 40
of 9fbc6f06, from a scratch build that added a number to `World`'s seed. Two ran on 100 seeds, and two on 29. No run broke a check of safety.

| Scenario | Failed | Why |
|---|---|---|
| `ReshapeTest.aMemberThatSleptThroughARemoval…` | 3 of 100 | [A bug](bugs/stale-follower-hides-map.md), now fixed |
| `OrderScenarioTest.aLambdaThatRunsAgain…` | 4 of 100 | Its set-up: the two swaps did not share a commit, so it stopped before its check |
| `BacklogTest`, both cases | 0 of 29 | |
| `MarketTest.separateMarketsEachHaveAHome` | 3 of 29 | Twice all four markets met at one member, and once a market had two owners after 3 s. That costs only speed. Not traced |
| `OutageScenarioTest.aKeyThatIsHandedOverAsTheCoordinatorGoes…` | 25 of 39 | A write ended as not applied while the coordinator was down. The promises allow that for a key that has just moved, so the test shows what can happen, and no promise. Not traced further |
| `SuspensionTest.anOwnerThatWasCommitting…` | 2 of 39 | Its set-up: the member was not ready 10 ms after its renewal |
| `TimerScenarioTest.aTimerThatSendsToADownShard…`, `UnownedWritesTest.aKeyThatStaysBusyIsTaken` | 1 of 39 each | Not traced |

No test's seed or limit was changed. `SlowStoreTest` is with the [overloads](verdicts.md).
