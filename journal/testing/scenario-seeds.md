# Scenarios on other seeds

A scenario runs on seed 1. Five were known to fail on others (J35, J84), and nobody knew whether that hid a bug. So every scenario that extends `Stage`, but for `KnownIssuesTest`, ran on seeds 2 to 40
of 9fbc6f06, from a scratch build that added a number to `World`'s seed. Two ran on 100 seeds, and two on 29. No run broke a check of safety.

| Scenario | Failed | Why |
|---|---|---|
| `ReshapeTest.aMemberThatSleptThroughARemoval…` | 3 of 100 | [A bug](../bugs/stale-follower-hides-map.md), now fixed |
| `OrderScenarioTest.aLambdaThatRunsAgain…` | 4 of 100 | Its set-up: the two swaps did not share a commit, so it stopped before its check |
| `BacklogTest`, both cases | 0 of 29 | |
| `MarketTest.separateMarketsEachHaveAHome` | 3 of 29 | Twice all four markets met at one member, and once a market had two owners after 3 s. That costs only speed. Not traced |
| `OutageScenarioTest.aKeyThatIsHandedOverAsTheCoordinatorGoes…` | 25 of 39 | A write ended as not applied while the coordinator was down. The promises allow that for a key that has just moved, so the test shows what can happen, and no promise. Not traced further |
| `SuspensionTest.anOwnerThatWasCommitting…` | 2 of 39 | Its set-up: the member was not ready 10 ms after its renewal |
| `TimerScenarioTest.aTimerThatSendsToADownShard…`, `UnownedWritesTest.aKeyThatStaysBusyIsTaken` | 1 of 39 each | Not traced |

None of those tests was changed. `HotKeyTest.theHottestKeyOfASlowFleet…` was, after the fix above shifted its random numbers and it failed. It wanted over 0.3 of the hottest key's lambdas to end, on seed 1 alone.
On 20 seeds that share was 0.27 to 0.94 before the fix, with a mean of 0.55, and 0.23 to 0.83 after it, with 0.51. Three seeds failed on each side, so the test judged the seed and not the build.
It now runs seeds 1 to 8, holds each to the other three limits as before, and wants 0.35 of all their lambdas and 0.1 of each seed's. It is looser in one way: a single seed may be under 0.3.

`SlowStoreTest` is with the [overloads](../releases/verdicts.md).
