# Reads of locked keys stopped a member's writes on a healthy shard

**Found by** a model-run test of the core, on 0.11.0, as `LockedKeysFillWindow`.

**How it showed.** A dead shard had left 640 keys locked on another, which had had an election earlier. A member read those keys, and its writes to other keys of the healthy shard timed out.

**Cause.** A member begins with 64 calls at a new leader, and only answers widen that window. Calls that the leader had parked behind locks filled it, so no answer came.

**Fix.** While calls are held back and none has ended for 200 ms, each probe that is answered within 50 ms doubles the window, unless a call was refused in the last second.
That only returns sooner to the width of a calm cluster. Not counting every call that a probe has passed was not tried: it would leave the commits on a slow disk with no bound.

**Cost.** A new leader with a stalled disk and an idle CPU is sent a member's backlog sooner, until it refuses some.

**Limit.** The widest window is 4,096 calls. A member that has that many waiting for locks on one shard is still stopped there: see [the cases that remain](crowded-healthy-shard.md), and [a long outage](long-outage-fills-window.md).

**Test.** `RpcTest.callsThatAnIdleNewLeaderHoldsKeepNoOthersOut`, which fails without the fix, and the program.
