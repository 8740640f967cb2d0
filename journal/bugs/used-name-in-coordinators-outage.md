# A reused name stopped transfers while the coordinator was down

**Found by** a model-run test with real processes, before 0.12.0. The coordinator was killed, and a transfer then came under a name that one of its keys had seen, with a later time.
It ended as unknown after 3 s, and every later transfer between those two keys timed out. 0.11.1 threw `RequestIdReusedException` after 51 ms, and went on.

**Cause.** A fresh name is checked inside its commit, and a used one has the commit rejected. Each owner then gives up its epoch and asks for a new one. With no coordinator both keys stand in, and such a key is not lent.

**Fix.** `Repeats` looks names up first while its member does not hear the coordinator. That costs one round trip, during an outage only.

**What is left.** A member misses the coordinator only after up to 1.2 s. A name that is reused before then still has this effect, which is a known issue.
To end that, a key that stands in must be lendable while no grant can come, or the store must say that it has rejected a commit for a name alone, so that the epochs can stay.

**Tests.** `FreshIdsTest` has both cases.
