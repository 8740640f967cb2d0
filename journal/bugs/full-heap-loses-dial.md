# A full heap lost a dial, and the member never joined again

**Found by** `FullHeapEndsStoreThreads` on two cores, in 2 of 2 runs of 0.9.0 and 1 of 4 of 0.9.1 before the fix. The game fills a member's heap, and lets go. The member stayed live but not ready, and every put failed.

**How it showed.** A thread dump had the engine and the lease keeper both idle in their selectors. A stuck member's fields said more: the keeper waited for the answer to a `Join`, and its peer for the coordinator had been marked as being dialled for 47 s, with no link, timer or chore. PostgreSQL has no part in it.

**Cause.** The mark is cleared by the dial's report. Each step of a dial needs memory, and so does the report. Which step threw is not known. [An earlier fix](dial-never-ends.md) covered only the lack of a thread.

**Fix.** The sweep clears a mark that is over 12 sweeps old, which is more than a dial has to connect and to greet. The peer is then dialled again.

**Not chosen.** To catch more errors, since a handler needs memory too. To clear the marks after a turn has thrown, since the futures of a look-up keep an error to themselves.

**Cost.** Such a member is out for up to 13 s. A name's first look-up that hangs for longer gets one more dial every 13 s.

**Test.** `LostDialTest`, which fails without the fix. With it, 11 of 11 members recovered from a full heap. Whether any of them had lost a dial was not recorded.

## From 13 s to 3

The sweep could not tell a lost dial from a slow one, so it had to outwait the slowest. But a sound dial always waits for something that can be looked at: a look-up that is not done, a socket that is connecting, or a link that has yet to greet (`DialProgress`).
One that shows none of those at three sweeps in a row is made again, whichever step lost it. A shorter limit for all dials would have doubled those to a host that is slow or overrun.

The limit of 12 sweeps stays, for a step that is lost while it still shows as waiting, such as a look-up that never completes.

**Test.** `LostDialTest.oneThatWaitsForNothingIsMadeAgainWithinALease`, and `oneThatWaitsForItsHostIsNot`. The loss has still not been traced on a real process.
