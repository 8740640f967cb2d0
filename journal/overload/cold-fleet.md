# A fleet that starts cold at full rate

## The problem

128 stock JVMs that start together on 32 cores and get their full load at once did not recover. We used a quarter of that: 32 members and 24,000 calls a second on 8 cores, with each JVM told that it had 32. Each figure is one run.

## What was tried

| Change | Outcome |
|---|---|
| None | No recovery: 560 calls a second. The shard's leader got 0.05 of a core |
| The lab starts each server in a process session of its own (ca4e1ee) | 279,000 errors, and none after 48 s |
| That, with no warm-up in the member | 454,000 errors, so the warm-up stays |
| That, with an admission window of at least 1,024 | 462,000 errors |
| A longer warm-up, of 2,500 keys | No gain, though it was tried only before the first change |

The first change is to the lab and not to the product. Linux shares CPU among process sessions before threads, so the servers had competed with a thousand compiler threads, while each of PostgreSQL's backends has a session to itself.
On separate machines the question does not arise.

That left the members in one group, so that all of them together had the weight of one server, or of one of PostgreSQL's backends. Every figure up to 0.5.0 was taken that way, on both sides.
The lab now gives each member a group too, as its own definition of "as shipped" had asked all along.

## The cause that remains

The optimizing compiler takes about 7 s of CPU in each member, and about half of that is for the lab's own load. Thirty-two members thus need 28 s of all eight cores, and their engines wait behind those threads.
A library cannot set the JVM's flags. It can only give the compiler less to do, which [limits on inlining](../speed/compilation.md) did. The target of no errors from a cold start is missed on one machine.

## Deploys

A member that closes hands its busy keys to members that have been up for a while (472cc7e), since a fresh JVM is the worst place for them.

An idle owned key lost its wrapper object (84216b9), which took it from 243 to 219 bytes, measured on the heap. The target of 200 is missed.
