# Showing that a process cannot work

A member that lived on a [detour](../replication/unreachable-leader.md), or that alone had lost the store, showed it only in its own log or metrics, and `status` exited with 0.

| Option | Verdict |
|---|---|
| Send it with each renewal | It would pass firewalls, but changes a message on which leases rest, and leaves out servers and gateways. Not built |
| Ask followers whom they relay | It finds detours only. Not built |
| **`status` asks each process** | The transport answers, so no role needs code for it. The answer is sentences, which no program reads |

A detour fails no probe: the process works, and a cut link would take a third of the fleet out of service. One that has carried nothing for seconds is not reported, since the direct way is tried only beside traffic.
A member that does not answer `status` is counted, and changes no exit status, since it may be closing or behind a firewall. One whose engine hangs stops renewing, and shows as an expired lease.
