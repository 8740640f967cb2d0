# A cut-off coordinator hid a shard's removal from members

**Found by** tracing the seeds on which `ReshapeTest.aMemberThatSleptThroughARemovalFindsTheKeyAndItsReceipt` fails (J84). They were 3 of 100, each with a read of about 350 ms.

**How it showed.** In those seeds one follower applied the new map late, and the member asked nobody else. With that coordinator cut off from its group, a member's calls on the removed shard's keys
timed out for as long as the cut lasted. It was shown in the simulation only.

**Cause.** A member whose shard is silent asks for the map twice: at any coordinator, and at the leader. "Any" stayed the same replica while that answered. "The leader" began as the first address,
and since followers answer this question, nothing ever corrected it. So both went to the first coordinator for one member in three.

**Fix.** Each ask goes to the next replica, and the presumed leader is probed. The probe alone was tried first, and failed: a leader that is cut off says for a while that it leads.

**Test.** `StaleFollowerTest`, whose first case fails without the fix.

**Cost.** One probe for each ask, while a group is silent. Over time a member then dials every coordinator.
