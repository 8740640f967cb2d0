# Which clock ends a key

[Expiry](expiry.md) let the finder's clock decide alone, so [one fast clock deleted data](../bugs/fast-clock-deletes-keys.md). The rule now is that no one wrong clock ends a key early.

| Option | Verdict |
|---|---|
| Ask the owner's clock too | The reader is often the owner, and a key with no owner has no second clock |
| Refuse a member whose clock is off | A clock can jump after the member has joined, and a wrong coordinator would shut everybody out |
| Go by the coordinator alone | Its clock would then delete everything |
| The median of all members' clocks | Two members on one wrong machine outvote a right one |
| Due by the earlier of the member's and the coordinator's time; a life counts from the later | Chosen. If either is right, no key ends early |

Only the last was built. By itself it would let one wrong coordinator keep every key of the cluster alive too long, which it could not do before. So the leader tells the median of its own
and its followers' clocks. Followers answer the news that the leader sends them each second, so they need no timer. With one coordinator its clock stands. At first it also stood until two followers had answered, [which was a bug](../bugs/new-leaders-clock.md).

The time is a message of its own, `TimeIs`, sent just before each grant or renewal. It is simply left out for an older member, and no existing message has a new form. A member has it before its first call.
A member counts it on by its monotonic clock, so a later step of the wall clock, or a coordinator that is down, changes nothing.

A reading is old when it arrives. Taken as it is, it would make every key end a little late on right clocks. So the member's own clock stands if it is ahead by no more than that renewal's round trip, or 0.5 s if that is less.
A wrong clock can end a key early by that much, which is normally some tens of milliseconds. The leader likewise is outvoted only when it is a second ahead.

The test kit's `advanceTime` would have waited for the next renewal if the coordinator told the moved time. It tells the plain time, and the member adds the advance after the comparison.

The simulation's checker still demands that some member's own clock has shown a key's time before it ends. Its bounds on when a life began, and on how late a key may be seen, now include the times that members were told.

## A test whose bar lay within its noise

The new message shifts the simulation's random draws. `TwoBanksTest`'s one run on a store of 600 ms then answered 9,345 of 20,000 calls, under its bar of 10,000. No key expires in it. Seeds 1 to 12 gave:

| Build | Mean | Least | Runs under the bar |
|---|---|---|---|
| Before | 11,095 | 9,674 | 1 |
| With the new message and the other fixes to reads, but retries as before | 10,786 | 9,670 | 1 |
| With all of them | 10,762 | 9,345 | 2 |

Single runs differ by about 700, so these means cannot be told apart. The case now holds the mean of those twelve seeds to the same bar, on the same workload. That no longer demands that each run reach it, which the build before did not do either.
