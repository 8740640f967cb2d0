# A running member misses a second rebuild that comes at once

**Found by** a model-run test.

**How it shows.** The coordinators A, B, C are rebuilt as A, D, E. A member joins them, and they are lost again at once. They are rebuilt as E, F, G. New members write, and the one that ran throughout never finds them.

**Cause.** `LeaseKeeper` takes the layout's coordinators only at the first join. After a later one it knows the leader, and hears of the others with every fourth renewal, so within 2 s.

**What did not show it.** A second loss 5 or 8 s after the join, with shards, and 8 s after it on PostgreSQL.

**Fixed in 0.8.0.** A member now takes all of a higher generation's addresses with its first word from it. `RetiredHostsTest.aMemberKnowsAllOfARebuiltCoordinatorAsSoonAsItHasJoined` took the program's place. A member that hears nothing of a rebuild, and whose addresses are all given up, still needs a restart.
