# Resends kept a link full for good

**Found by** a model-run test of the core, with `ResendsJamLinkForGood`. A link of 100 Mbit/s was half used by saves of 200 kB. After one burst of 1.3 s, saves took over a second for good.

**Cause.** A forward with no answer after a second was taken for lost, and sent again. Once the link's queue was a second long, every save went twice, which is all of the link. Pings pass large messages, so
the owner looked quick. Calls to a replica group had the same mistake: a probe that passed a large commit showed that the leader was answering, and the commit was sent again.

**Fix.** The transport knows when bytes are queued: its socket is full, or a message is half-written or half-read (`Env.isBackedUp`). Neither `Router` nor `ReplicaGroup` sends a copy then, so copies use only
a link's spare time. The half-read case covers large answers, which jam the other direction.

| Option | Verdict |
|---|---|
| Never resend on an open connection | A peer whose own buffers are full drops its answer, and only a resend mends that |
| Wait longer for larger calls | It is the queue that makes a call late, not its own size |
| Learn the wait from answers | The estimate lags behind a burst, which is when the copies are made |

**Cost.** A request whose answer was really lost waits until the link is clear, or 10 s at most.

**Test.** `BackedUpLinkTest` for forwards, and `RpcTest.aRequestIsNotSentAgainIntoALinkThatIsBackedUpUntilItIsVeryOld`. Both failed before the fix. `HalfReadMessagesTest` checks what the transport reports.
