# A write's waits have names

## The problem

A review of 0.11.1 counted 35 mutable fields in `Job`, 16 of them public. What a job waited for had to be inferred from `looksUpInQueue`, `computing`, `triesOut`,
`outside` and a callback, and nothing kept it from waiting for two things. At the caller, four different waits hid in the step `ACTIVE`, `answered` branched 15 ways,
and two classes set `inDoubt` in six places. Timing each wait, and carrying a batch of calls through the waits together, both need one place that knows the wait.

## Options

| Option | Verdict |
|---|---|
| A sealed interface with one object for each wait, each with `cancel()` | Not built. It allocates at every step of every write, and only three waits have anything to cancel |
| **An enum, and an optional action that cancels the wait** | Chosen. A step is one store, and a constant can index an array of timings |
| Fold holds and loans into the stage too | No. They are what a job has, not what it waits for: it keeps a loan through several waits |

`Job.enter` is the only writer of `Stage`, and `PendingCall.move` of `Step`. Both check the step in production. What only transactions need is in `Gathering`, what only runs aside need is in
`RunAside`, and what only code at the caller needs is in `LocalRun`, so a plain write makes none of them. `Job` keeps 20 mutable fields, none public.
A write's doubt is one enum in `WriteCall`, which changes when a copy is lost, when an answer leaves doubt (`Result.leavesDoubt`), and when a result is dropped.
Each call builds its own forward, so the router no longer asks whether it is a write. The owner answers a read that it may show before it looks at redirects, room or deadlines.

## How we knew that behaviour had not changed

The simulation digests every message and its time. Seeds 1 to 200 gave the same digests before and after `Job`'s change, and again for `WriteCall`'s. That is a far stronger check than the tests, and takes 40 s.
The reads' short path reads the clock less often, and was checked by the scenarios and seeds alone.

I expected the new checks to find jobs that were resumed twice. None did. The step `AWAITS_RESERVATION` closes one hole that I found by reading: a slow copy's answer could pause a write that a reservation was about to send.

The CPU for each call was not measured before and after. Neither was the gain of the reads' short path.

## For batches

- A stage belongs to a job, so a batch can be one job whose calls share every stage up to `COMMITTING`. Order (`earlier`, `later`), receipts (`archived`) and `result` are what must then be kept for each call.
- Only `QUEUED`, `AWAITS_ROOM` and `AWAITS_RELAY` lead straight back to `ACTIVE`. Every other wait ends in `RESUMED`, and the job starts again at `Dispatcher.submit`, which repeats the search for its keys.
