# Invariants in the servers

## The problem

The member's engine checked 18 invariants, and the servers none. A replica whose memory, disk or Raft library had gone wrong would have answered from that state, and a leader would have spread it.

## What is checked, and what is not

A replica already fell silent when its role threw, and its server exited. So an invariant only has to throw, before the write or the answer. [The coordinator's page](../../docs/internals/coordinator.md#invariants) lists them.

Every replica applies the same log. A check that some entry can break therefore stops the whole group, at every start. That ruled out three candidates:

| Candidate | Why not |
|---|---|
| A commit names each key once | A caller can send such a commit. Bad input is refused, and stops nothing |
| A roster's next id never falls | Logs of 0.7.2 can break it, since its coordinators began again by the clock |
| A committed entry is never cut from the log | SOFAJRaft refuses that itself. The simulation's Raft checks it |

The check that compares two independent copies is the most useful: a row that is read has the version which the key's head in memory remembers. It would catch a write that the storage dropped.
The checks beside a write repeat what its caller has just decided, and guard against a later change to that caller.

Each is a comparison of numbers at hand. Their cost was not measured.
