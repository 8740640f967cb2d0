# Looking into a running cluster

The commands must explain a key, find hot keys and say whether a purchase happened, with nothing added to a read at the
owner or to an idle key, and without changing who owns what.

## The command is not a member

A member's API would have given `get` and retries for nothing, but its first read of a free key takes that key, and its
calls count towards moves. So the command opens a bare connection. It reads the bundled store itself, which works with no
member running. It has neither a driver nor a password for PostgreSQL, so there it sends the same two messages to three
members, and takes the first answer.

## Hot keys

| Option | Why not, or what it costs |
|---|---|
| A sketch that every call updates | Work on every read, for a question asked once a week. Not built. |
| Rank by the count of uses that eviction already keeps | It stops at 100 and is emptied every ten minutes, so every key read each few seconds ties. Not built. |
| Count only forwarded calls | It misses the key that one process reads a million times. Not built. |
| **On request, empty that same count often** | One null check for each call that reaches the engine. |

A hand empties 512 keys' counts every 5 ms and reads them 100 ms later, to pick 200 keys. Those are then emptied every
5 ms for a second. The uses go on to eviction and to the move rule, as they would have later.

One member with 100,005 keys, on eight shared cores of a busy machine, three runs:

| Calls made a second | 5,000 | 500 | 100 (writes) | 50 |
|---|---|---|---|---|
| Counted | 4,999 to 5,001 | 500 | 100 | 50 |

The engine's thread used 149, 81 and 60 ms more CPU during a count than in as long a time after it (3 to 4 s). The effect
on latency at full load has not been measured.

## Why a key moved

A reason in each entry would cost every idle key memory, and be gone with the entry just when it is wanted. Each member
keeps its last 4,096 departures instead, and `explain` asks all members and orders the answers by epoch. The first version
named the member that answered, and so blamed a move on an id that the process got only after its lease had expired.

## Never a wrong "no"

A missing receipt proves something only for a caller's own id, after the horizon, with the row read before the archive.
Three ways to a wrong "no" lay in the typing:

- A time copied without its milliseconds is another id. The first version answered `not-so-far` for a purchase that had
  happened. A whole second now makes the command try the other 999 ids, which took about a second more.
- A space pasted before the id made another name. It is now dropped.
- In the C locale, Java garbles an argument that is not ASCII. Such an argument is refused.

A wrong guess: that a half-restored shard would answer "no receipt". It already held reads back, and had a test for it.
