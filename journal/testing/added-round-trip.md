# A round trip on one machine, and the baseline of 0.12.0

**The baseline of 0.12.0 is commit ccecbc1d.** It is 0.11.1 (4fb44e71) with the lab's new options, and nothing else. Outside `testing/` and `docs/` it
differs only in `Outlet`, the seam that this entry describes. Run it with its own lab: a later lab cannot talk to its servers.

## The problem

At [full size](../speed/where-time-goes.md), writes waited 2 s while no machine was full. One cause was that a lambda reserves its key for a round trip, which took 9 ms there.
No run on one machine had shown that, because on loopback a round trip takes microseconds. The usual tool is the kernel's netem, which our test machines lack, and which needs root.

## Options

| Option | What speaks against it |
|---|---|
| Hold messages in the receiving actor, as `slow-store` does. A study did this for members | It misses the links between replicas, greetings and the floor. The engine takes two turns for each message, and a selector's timeout is whole milliseconds, so 0.5 ms becomes 1 |
| A relay process between every two processes | Members learn each other's real addresses from the coordinator. Every message would cost two more system calls and two more wake-ups |
| A TUN device that a process delays | It needs root, and copies each packet through one thread |
| **Hold the bytes in the sender, and write them from a thread of their own** | It needs a seam in the transport, and one more wake-up for each write |

Only the last was built. `Connection` writes to an `Outlet`, which is the socket itself unless the lab has put `LateOutlet` there. So with the option off, a write
pays one call that the compiler inlines. The floor uses the same class. Every byte waits equally long, so one plain queue holds them, and its thread sleeps until the first is due.

A full socket must still stop its writer, or the lab would hide the transport's own bounds on memory. So the outlet refuses bytes for as long as the last that were due did not fit.

## What it shows, and what it costs

These are single runs of `tidewater` with 4 members and 3,200 calls a second, on 4 cores of a busy machine.

| The floor | No round trip | 9 ms added | Expected |
|---|---|---|---|
| The median write | 1.4 ms | 19.7 ms | 19.4: one trip to the leader, and one to a follower |
| Cores in all | 0.62 | 0.75 | |
| Cores of the threads `wire` | | 0.15 | |

Leasehold's `wire` threads took 0.11 cores in the same run. Part of that is the system call for the write, which the engine then no longer makes. So with a round trip, an engine's own thread
looks somewhat cheaper than it is, and the sum somewhat dearer. Compare figures only with others that have the same option.

## The two false alarms of 0.11.1's last check

Both are mended, and each has a test that fails without its fix. A large tuned fleet now rehearses on keys of its own (`LauncherTest`). The simulation's check of a feed allows a last value to expire
after its history was read (`HandledTest`). Seed 10704647699 fails on the baseline without that fix, and passes with it.

## Smaller decisions

- **A slow process** is stopped and continued by signals, for 90 and 10 ms. A cgroup's quota needs privileges, and leaves a process that wants less than a tenth of a core untouched. The signals make every call that meets it wait, up to 90 ms.
- **Quiet calls have their own thread,** and are never shed for the workload's calls in flight. Otherwise their failures would be the lab's.
- **The load sheds from 100 ms during an overload.** At first it shed only what was 3 s late. A thread that had fallen behind then sent only calls that were already overdue. In one small run of each, `overload_goodput` read 0.52 before and 0.78 after.
- **A request id is now `order-` and a UUID,** where it was a rising number. Short ids in order flatter an index, so figures with ids from before this baseline do not compare.
