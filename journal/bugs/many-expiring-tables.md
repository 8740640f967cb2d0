# Very many expiring tables made writes fail

**Found by** a model-run test under stress, with `ManyExpiringTables`: a table for each match, 400 a second, up to 24,000. Most puts failed, with no fault.

**Cause.** Three things grew with the number of tables. Each new one walked over all the others, on the engine's thread. Each question about a turn walked over all turns, on the thread that renews every lease.
And every table was asked about, and scanned, every 2 s: 12,000 questions and as many scans a second.

**Fix.** A new table is added alone, and turns lapse from the front of an ordered map. A member's rounds are spread over 40 ms for each of its expiring tables, which changes nothing up to 50 tables.
A sweeper in the middle of a table still asks every 2 s, so that it keeps its turn.

**Cost.** With 24,000 tables, a key that nobody reads may stay in the store for half an hour after its time. Every call finds it absent on time. With over 200 tables a turn lapses between passes, so other members pass over the table too, one at a time.

**Not chosen.** One question for many tables needs a new message, and would leave the scans. A limit on tables would break programs that work.

**Test.** `ExpiryScenarioTest.manyTablesAreAllSweptAtABoundedRate`, which failed before. The two walks have no test but the program, since only a clock would show them.
