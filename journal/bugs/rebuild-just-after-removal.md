# A coordinator that was rebuilt just after a shard's removal changed no shape again

A removal's last step marks the emptied shard as removed, in a new map that the other shards hear of within 2 s. A coordinator that was rebuilt before then learned the map from before that step.
It surveyed the stopped shard before every later change, and so waited for ever. Seed 389 of `sim --history` showed it, though history had no part in it.

A group that has no keys, and that the cluster file lists as removed, is now left out of surveys, and the coordinator finishes its removal. With only the first half the seed still failed, since the coordinator went on probing the stopped servers.
