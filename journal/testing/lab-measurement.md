# Measuring a fleet from the cores that it runs on

## The problem

The limit that matters is a read p99 of 2 ms, and the load, the members and the servers share one
machine. Anything that stops a member for more than 1% of the time fails that limit, whether the
product or the lab did it. The lab must also know which keys a dead member owned, and must not
leave a thousand JVMs behind when it is killed.

## The collector

`tidewater`, 2 members of 125,000 keys each at 20,000 operations a second each, which is one
member's share of the headline. One shard, 40 s after 20 s of warm-up, JDK 17, pauses from the
members' GC logs. Single runs on a 32-core machine that other work kept busy (load average 60 to
150), so only the pauses compare well. Parallel ran later than the other two, with the machine calmer.

| Collector | A member's pauses in 40 s | Longest | Read p99 | Read p99.9 |
|---|---|---|---|---|
| G1, 4 threads | 6, of 590 to 800 ms in all | 232 ms | 75 ms | 233 ms |
| Parallel, 4 threads, 512 MB young | 2, of 190 to 220 ms in all | 132 ms | 1.9 ms | 79 ms |
| ZGC, 1 concurrent thread | 3, of 0.1 ms in all | 0.02 ms | 5.7 ms | 17 ms |

A cache is the worst case for a young collection: every write leaves a new value that stays alive,
so each collection copies them all. A larger young space only trades many pauses for long ones.

So the first choice was ZGC, and the guess that short pauses were enough was wrong. ZGC walks
through its whole heap and gets no huge pages, and on a virtual machine the first touch of a page
is slow. The first run at full size (16 members, 2 million keys) held 62 GiB. On quiet 8-core
machines, with 4 members at 150,000 operations a second, read and write p99 were 14 and 47 ms on
ZGC, 3.7 and 14 on G1, 3 and 17 on Parallel, and 2 and 10 on Shenandoah with a pre-touched heap on
huge pages. That is now the default, and the pages for the records are touched before the load too.
The version with ZGC is commit c91a81a.

## The warm-up

The first version offered the full rate from the first tick. At 300,000 a second on the busy
machine, JVMs that had compiled only the loading code fell behind, and the backlog took 25 s and
1.4 million errors to clear. The rate now climbs through the first two thirds of the warm-up.

## Who owned what

`recovery_ms` and `claims_per_orphaned_key` need the exact keys of a member that has just been
killed. A key's home is not its owner: in a run with four members, the second victim owned 6,645
keys of 20,000, not a quarter. Asking the directory about every key would load it just before the
fault. So each member notes every key that it takes in a file that all of them map (`Owners`): two
stores for each claim, nothing for a read or write, and it outlives the member.

The calls of reconnecting players were first counted with the rest. A run offered 3,000 a second
then reported 4,031 achieved. They now count only as errors and longest waits.

## Traffic without messages

A failed member's players must move to the survivors with their skew intact, and a bank's 50 sharers
must add up to the stated Zipf curve. Both are computed. A survivor draws the failed member's whole
traffic and keeps the players that hash to it. A member calls banks at a rate in proportion to the
heat of the banks that it shares. Giving every member the same bank rate would flatten the hottest
keys, which are the point of `pingpong`. `TrafficTest` checks both.

## Partitions

A relay cannot tell replicas' links apart without giving each server another cluster file, and
network namespaces are Linux only. So a partition is a filter inside the process that is cut off,
which drops messages silently and can do so in one direction. The cost is that TCP itself never
stalls, and that connections to PostgreSQL are not cut.

## Several hosts

Checking a sample of keys across hosts would leave most operations unchecked, and a host's records
alone cannot explain the writes of other hosts. So the records are brought to one host and checked
whole; only the figures need to leave it. The hosts meet through the cluster under test, by writing
their arrival times to keys past the run's own, so the lab has no channel between hosts.

## Clocks

The allowance for several hosts' clocks used to be an argument, and was 15 to 35 ms. Each host now asks the first for its time 200 times over UDP, before the load and after.
An answer is made between its question's sending and its own arrival, so the offset has sure bounds. The checker corrects by their middle and allows only their width.
On 25 machines with a round trip of about 3 ms that came to 5 to 7 ms, most of it probably drift: one host moved by 1 ms in a minute.

## One harness for the lab and the audit

The audit now runs on the lab's processes, servers and faults, and so meets resharding and upgrades. Its members and checker stay in a module that cannot see the lab's.
Each still has its own driver of members, behind `Members`, because the two speak different protocols and that difference is the independence.
The first merged run showed that the audit did not know two new outcomes. It now demands that an update which was "already applied" shows in the key's history.
