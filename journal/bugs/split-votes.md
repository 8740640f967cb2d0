# A lost leader held writes for over a second

`LostLeaderHoldsWrites` sometimes saw a write wait 1.2 s after a leader was killed. We had put that down to the followers' random wait. That is 150 ms at most, and twelve kills in a row took 689 to 801 ms.
Counting terms showed a cause: now and then two followers pass their pre-votes together, each votes for itself, and both wait 300 to 500 ms before they try again.

| Option | Verdict |
|---|---|
| A wider random wait, or one by rank | Every election pays for the rare one. Not built |
| A shorter wait after a split | Where a vote's sync is slow, no election would finish. Not built |
| **Back the first to pass its pre-vote** (`Precedence`) | Who has granted one does not stand for 150 ms, and who is about to stand grants none. Of two whose requests cross, the longer log and then the lower address goes on |

It only withholds pre-votes, on which no promise rests. A replica that can never win asks ten times a second, so each replica backs someone once a second at most.

## Measured

[LeaderKills.java](../programs/LeaderKills.java): seven clusters at once on 32 cores, four with three replicas and three with six, each killed seven times. Two alternating pairs of such runs:

| Build | Split votes in 49 kills | Longest write over 1 s | The longest |
|---|---|---|---|
| Before | 2, 2 | 7, 2 | 1,589 and 1,146 ms |
| After | 0, 0 | 0, 0 | 873 and 940 ms |

Every split vote took over a second. The five other slow ones were all in the first run, whose host was short of CPU, so they are no gain of this change. The median stayed near 740 ms.
