# A timer that sent to a shard that was down held up its key

Its commit spans the receiver's shard, so it held the sender's key until the home gave up, after 2 s. The key's other timers shared the next such commit, or timed out behind it, and so did every retry.

| Option | Result |
|---|---|
| Ask the receiver's shard beside the first commit, and turn later runs away while that question is overdue | Built. `SendToDownShardHoldsOthers` passed, but in the simulation the key was still held for 8 s. Each of three members had to fail once before all knew, so a larger fleet would take longer |
| Turn the run away unless the shard has just answered | A command that takes longer than "just" would never commit, and each would run twice |
| The callers' own knowledge of outages | It is dropped when no call needs the shard, and a timer pauses for up to 5 minutes |
| **The run waits outside its key's queue, with its effect, until the shard has answered** | Chosen |

The question stays out until it is answered. Once it is 2 s old, runs fail at once with the shard's number as their error, and are postponed like any that throws. That needs no new message.
In `TimerScenarioTest` a write during the first wait takes under 0.5 s, and so does each of 60 later timers. The program had none of 20 timers overdue.

A timer that sends costs one more round trip if its owner has not asked that shard for 2 s, and an owner asks each shard twice a second at most.
A shard that fails after its answer still holds a commit for 2 s, as it does any transaction's. A caller's own `send` is unchanged: it ends with its timeout, and nothing repeats it.
