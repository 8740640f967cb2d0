# Seven fast members stopped all writes after a restore

**Found by** two model-run tests of the fix for `RestoreRerunsIdDatedAhead`, which caused it, as `SevenFastMembersStopAllWrites`. **Open.**

**How it showed.** Seven members whose clock was 40 s ahead wrote, and PostgreSQL was restored. A new member with a right clock heard "too old" for each plain put while the true time passed through those dates. One member that started nine times did the same.

**Cause.** `Dates` keeps eight spans, of which a restore takes two. Further members' spans are joined into one of any member, which includes members that are yet to start.

**Why the first fix stays.** Its bug ran a request twice. This one needs a wrong clock and a restore, loses nothing, and ends by itself within the clock's lead, an hour at most.

**Not tried.** A joined span could keep the highest member id that it has joined, so that later members are outside it.
