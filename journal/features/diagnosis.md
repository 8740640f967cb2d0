# Saying what went wrong

## The problem

With the database down, callers saw only "timed out", nothing was logged, and Spring's health stayed up. A command that threw at another member
showed no line. One dead process filled a blocking service's pool with writes that waited for its lease.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How does a remote exception reach its caller? | Its trace is the text of the receipt's reason: eight frames and the user's function, for each of up to four causes. No message changes, and a retry gets it too | A field in the response, which needs a wire level and is lost on a retry. Serializing the exception, whose class the caller may lack |
| How does a timeout know what it waited for? | It looks at the key's state when it fires, which costs other calls nothing | Recording each step of each call |
| When is the store down? | While a claim or commit is 2 s late, or a read 1 s. Those timers existed already | "No answer for some time", which a healthy shard hides. A probe, which costs an idle fleet messages. So an idle member does not notice |
| Where does Spring show it? | In a health indicator, outside both probes | In readiness, which would take every instance out, though owners still serve reads |
| How does a write fail fast? | A timer beside the write looks for a key that waits out a lease, and the directory confirms the owner | Failing in the router, which misses lambdas, loans and writes that wait for an earlier one. Failing without asking, which would also fail after every clean restart, since a closed connection looks silent too |

A caller that times out on a living owner can name only that owner. The owner's own log says why.
