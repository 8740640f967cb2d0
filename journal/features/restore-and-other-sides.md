# What a record says of sends and timers

**Problem.** `restore-key` undid a `send`, or the write that set a timer, with no word ([the bug](../bugs/restore-undid-send.md)). A record said nothing of either. Three things had to hold:
a record of 0.9.x must not pass for one that sent nothing, members of 0.9.1 must read new records during a roll, and the operator should hear the receiver's name.

| Option | Verdict |
|---|---|
| A new form of record, once no 0.9.1 runs | The cleanest. But it needs a permit that shuts 0.9.1 out for good, and so ends the rollback of services, and new columns in PostgreSQL. Not built |
| Ask about every undone procedure | Needs no format, but a question that always comes is not read |
| Ask only if the cluster has ever had a timer | That fact can be lost with a coordinator, and a wrong "never" duplicates gold |
| Receivers as plain partners, with the version 0 | The first draft. Reading the stores showed that the index for `erase` has one place for each partner and commit, so a send to bo would hide a trade with bo from bo's erasure |
| Names at the end of the undo | 0.9.1 reads a delta, or a whole value, to its last byte |
| Receivers as partners under a prefixed table | Built, in 04cc0f3c, and taken out. A model-run test of the fix showed that members and commands of 0.9.1 took such a send for a transaction, and threw on following it (`OldReaderSeesFalsePartner`) |
| **A mark for "left timers alone" in the undo** | Chosen. The operator hears the procedure and its record, but not the receiver |

The mark is an empty piece at the start of the delta, which 0.9.1 reads and never writes. Safety rests on the mark alone: a procedure's record without it may have done anything.

A record that holds its whole value has no room for that piece:

| Option | Verdict |
|---|---|
| A delta that copies nothing, with a second empty piece | Built, in 04cc0f3c, and taken out. The guess was that 0.9.1 would read a little further. It [read all newer records for each page](../bugs/old-reader-rereads-history.md) |
| Leave it unmarked | A restore over any 64 plain commands would be refused |
| Put its mark into the next record | The newest record has none |
| Mark it by its place, one after a multiple of 64 | A put and a command that take turns could both miss their places for ever |
| **Mark it by its place, a multiple of 65 and not of 64** | Chosen. Deletions apart, 0.9.x writes a whole value only where 64 divides version plus index. Larger values have larger gaps, likewise one apart. The price is that records can never be renumbered |

**Costs.** One byte in a procedure's record. A procedure that deletes a value has no room for the mark, so undoing it always takes the second answer.

**Not done: cancelling the undone writes' timers.** A timer that replaced another cannot be put back, since no record holds the old one, and a sent command may have run. So the restore refuses, and changes no timer.
Events are left out as well. They say what happened, and a consumer of changes hears of the restore.
