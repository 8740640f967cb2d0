# A sent sword was seen at both ends

**Found by** a model-run test of effects: `SendShowsBeforeSender`. A `get` showed the sword at its receiver, and a later one still at its sender, in about a fifth of the tries.

**Cause.** An owner shows a key's old value for up to 50 ms after it sends a commit, and whoever reads the store holds back for that long. Runners and listings of timers did not.

**Fix.** A commit that changes any timer does not show its keys' old values, and tells the store so, as a commit of unowned keys always has. That holds with runners of 0.9.1 too.
It also ends the documented case of a timer that left a listing before `get` showed its effect. Holding every due timer back instead would have made all of them 50 ms later.

**Cost.** A read of such a key waits for that one commit. Every commit looks at one more field for each of its keys.

**Test.** `TimerScenarioTest.whatIsSentNeverShowsBeforeItsSendersWrite` failed without the fix.
