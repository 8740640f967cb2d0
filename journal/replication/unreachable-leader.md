# A leader that one caller cannot reach

## The problem

With only the link between a member and a group's leader cut, the member's writes timed out for as long as that lasted. The followers heard the leader, so they
elected nobody, and kept naming it.

## The options

Only the last was built. The others lost by reasoning.

| Option | Verdict |
|---|---|
| The leader hands over when callers complain | One member's bad link would move a leader for a thousand. Two members with different bad links would move it for ever |
| A follower forwards requests | A leader also sends what answers no call: the time, recalls, news of servers. Each needs an envelope and a way back, and levels, back-pressure and lost connections would need a second form |
| **A follower splices the TCP connection** | The result is an ordinary link. TLS, the greeting and levels run from end to end, no role changes, and the leader may be of 0.7.2. The simulation has no sockets, and so cannot run it |

`ReplicaGroup` tells the shell whenever a follower names a leader. The shell acts only if that leader has been silent for 650 ms, or cannot be dialled. An overloaded
leader looks the same, so a caller makes one attempt at a time, and drops the detour if the direct link has answered meanwhile. That the direct dial connects would
have been a cheap sign of "only slow", but a proxy or a balancer accepts connections that lead nowhere.

When a cut heals, dials that were given up arrive late. At the leader each displaces the link in use, and then closes. Only one earlier link was remembered, so the leader
now looks through all of its links for another.

## Measured

A proxy held every byte between one member and the leader, at 20 writes a second. One run:

| Cut from the leader of | Failed | Longest call | Leases lost | Longest call as it healed |
|---|---|---|---|---|
| The shard | 0 of 78 | 848 ms | 0 | 15 ms |
| The leases | 0 of 79 | 16 ms, and 913 ms for a new key | 0 | 24 ms |

Not measured: many members on detours at once, and what the attempts cost a leader that is overloaded.
