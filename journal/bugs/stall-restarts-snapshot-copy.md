# A stall threw a snapshot's copy away

A copy that needed 11 s never ended if the network stalled for 1.5 s every 6 s. After 0.6 s of silence a JRaft follower forgets its leader. At the next heartbeat it steps
down to follow the same one, and each step down calls the copy off. The draft was then deleted.

Ignoring that call was the first idea. But JRaft ends a copy in the same way at a shutdown and for a newer snapshot, and a copy can fail in other ways too. So the draft
is kept, and the next copy goes on from the end of each file if its sender and its list of files are the same. The whole is checked at the end, as before, and a draft that fails
that is deleted. A restart of the follower, a new leader or a newer snapshot still begins again.
