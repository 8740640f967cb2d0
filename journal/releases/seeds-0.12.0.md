# Fresh seeds of the simulation on 0.12.0

50,000 fresh seeds ran on 7834bf5f, which has the release's shipped code. Three failed. Two show faults of the product, which are now known issues, and one showed a fault of the checker. None lost data, applied a write twice or returned a wrong value. The shipped code was not changed.

| Options | First seed | Seeds | Failed |
|---|---|---|---|
| `--expiry --feed --timers --indexes --mirrors --saves` | 520000000 | 4,000 | 0 |
| `--indexes --expiry` | 521000000 | 4,000 | 2 |
| `--stop --history --timers` | 522000000 | 4,000 | 1 |
| `--saves` | 523000000 | 4,000 | 0 |
| `--recovery` | 524000000 | 2,000 | 0 |
| `--mirrors` | 525000000 | 3,000 | 0 |
| `--feed --timers` | 526000000 | 4,000 | 0 |
| `--history` | 527000000 | 4,000 | 0 |
| `--expiry` | 528000000 | 7,000 | 0 |
| None | 529000000 | 14,000 | 0 |

An earlier 15,000 on 1e8f2c74 had one failure, 414000472. That was a gap in `ModelRaft`, which is mended.

## 521000054: a transfer is refused as overloaded

**The fault is the product's, and is new since 0.11.1,** which had neither `BusyKeys` nor the members' `Backlog`. The call ended as not applied, which was true. It breaks no numbered promise, but [the guide](../../docs/guide.md#overload) says that a short burst is only slower.

Four members make transfers between two keys, while shards are added and removed. The first key's commits, which usually come about 25 ms apart, pause for 850, 420 and 340 ms within two seconds. A print in `Backlog.endRound` showed the rest. A round ended with the first answer after the last pause, so it took 339 ms for the gap between answers. At that rate only six calls would be answered in time. There were 19 in flight, and the backlog had not shrunk for two rounds, so the limit became 4. The next transfer was refused 33 ms later, just after eight of that member's calls had been answered at once.

A round could be made to need several answers before it sets a limit. That was not tried, since it changes when every overload begins and would have to be measured under load. `KnownSeedsTest` replays the seed.

## 521000758: a sound command is said not to return

**The fault is a limit of the product, and 0.11.1 has the same rule** in `SideThread.mustWait`. That was read from its code, and not run. The request ended as failed and changed nothing, but the message blamed the wrong code. No numbered promise is broken: the request had one outcome, as P6 requires.

The simulation stalled one thread of the owner for 7.58 s, in a reading of the clock. That reading was the check for expiry in `Effect.of`, which runs under `TurnGuard` just before the function. The engine went on with another thread, and counted the run as left behind. The call timed out, and its retry waited at the same owner. After 4 s the run counted as hung, so the retry failed for good. The function that the message names was this request's own, but it had not been entered.

A pause of the whole process does not do this, since a hang is counted in the engine's looks. To the engine, one stalled thread looks like a function that hangs. The checker allows this outcome only after a fault that hangs a function, and it was left so. With that allowance given to every request, for one run, the seed passed all other checks to its end, and no commit held the request's write, also after the thread had woken. `KnownSeedsTest` replays the seed.

## 522002586: a timer seems to run early

**The fault was the checker's,** whose `TimerPlayers` has not changed since 0.11.1. P13 holds, by [expiry's two clocks](../../docs/promises.md#expiry).

Two of three coordinators had clocks that were 1.9 s ahead, and one member's was 1.8 s ahead. That member last heard the coordinator's time at 1.607 s, as 3.503 s. Both of those coordinators were then replaced by machines whose clocks were about 1 s behind. At 3.812 s the member, which had heard no time since, started a timer for 5.417 s. Its own clock showed 5.62 s, and the coordinator's time, counted on, was about 5.71 s. So the timer was due by both. It was 1.6 s early by the true time, which the promises allow when a member's clock and those of most coordinators are wrong in the same direction.

The checker compares a timer with the latest time that any coordinator's clock has ever shown, plus 2 s. It remembered a clock that was set back, but forgot one whose machine was replaced. It now keeps what such a clock had shown up to the moment of its replacement, and nothing later. The 2 s and the check of the members' clocks are as they were, and so is every run that replaces no coordinator. `SimulationTest` replays the seed.
