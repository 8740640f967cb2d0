# A late time was taken for the answer to a later question

**Found by** a model-run reading of the lease keeper, and shown only by a unit test. A member took any `TimeIs` that arrived while it waited, and counted its age from the present question. One that a former leader's
stalled link delivered late thus set the coordinator's time back until the next. If the member's own clock was behind too, a key that was written in that moment ended early.

**Cause.** The message names no call.

**Fix.** The keeper holds each sender's last time, and takes that of the one that answers its question. A connection keeps its order, so that time came with the answer. The wire is unchanged, and it costs nothing.

**Test.** `LateTimeTest`.
