# Which coordinator is the cluster's

## The problem

A coordinator that starts empty must issue ids and epochs above those of every earlier one, and knows nothing of them. In 0.7.2 the cluster file gave the high bits, and the wall clock the rest.
Both can be wrong, and each way of being wrong had been given a guess of its own:

| Guess | What still broke |
|---|---|
| Count on from the wall clock, or from above the id of any member that shows up | A clock that had gone back, and one member cut off: its late claim fenced the key's new owner, which went on reading its heap (`LateClaimFencesNewOwner`) |
| A member follows whoever shares an address with its last coordinator, and keeps a list of histories to return to | It stayed with retired hosts (`CutOffMemberStaysWithRetired`) |
| A coordinator that has a log is the true one | Folders from before an empty start renewed a lease whose keys had been given away (`RemountedCoordinatorsReviveOwner`) |

The store outlives every coordinator, and every write passes through it. So it can know what the others guessed.

## Options

| Where the generation comes from | Outcome |
|---|---|
| The clock | What we had. An exhaustive model of two shards, three coordinators and two wiped disks fails with it |
| The cluster file alone | A file can be old, and two rebuilds from one copy get one number. It stays as a floor, and is all that a user's own store has |
| The shards' highest plus one, recorded on one shard | The model fails: two coordinators each take another shard |
| The same on every shard, which also accepts an equal number | The model fails: both pass |
| **The same, on every shard, strictly higher** | 58,684 states with no violation. Chosen |

The model had no Raft, no moves and no restore. A repeated request looks like an equal number, so the fence also holds a random number that the coordinator logs with its choice.

The fence ends the old coordinator's writes. Its members' reads come from their heaps, and need a rule about leases:

| When a coordinator renews | Outcome |
|---|---|
| Always | Old folders revive leases |
| Only while the store confirms its generation | Not built. Owners would stop reading whenever the store is down, which the promises rule out |
| Each new leader asks the store once | Not built. An election during an outage of the store would do the same |
| **Without the store, only while it has had a leader all along** | Chosen. A rebuild takes longer than a lease, so after a shorter gap there can have been none. After a longer one every lease has run out anyway |

So the price is paid only when the coordinator and the whole store are down together: heap reads then return with the store, not with the coordinator. Followers get the assurance from their leader, so an election keeps it.

## What the model had left out

- **A refused claim told the claimer the key's epoch,** and a directory grants above whatever the store reports. An old directory would have climbed over the fence. A barred claim is now told only its own epoch.
  The directory's rule stays, since stores of 0.7.2 may hold epochs of a higher generation than their coordinator's.
- **Moves.** The rebuilt coordinator's file may lack a shard. So each answer brings the shard's map and its sealed move, and all that may serve keys are fenced. Any later move carries the source's fence.
- **A partition asks every listed coordinator for the roster,** from which it takes its generation. Where a rebuild reuses one address, the old partitions would have issued the new epochs a second time. It now takes only the generation that the lease group's replica in its own process has.
- **The loser of a race.** Trying the next number looked friendlier. But the folders of an abandoned rebuild would then take the store from the coordinator that serves. The loser stops, and at worst both do.
- **Members are told a generation only once it is granted.** Otherwise they follow a rebuild that is abandoned, and shun the next, which chooses the same number.

## What the seeds found

| Seed's failure | Cause |
|---|---|
| Two coordinators served as generation 1 | A store of 0.7.2 has no fence, and counted as having had no coordinator. One that has been used now counts as generation 1. For more, only the cluster file can speak, until the upgrade has fenced it |
| A member called a partition that did not exist, for ever | A late answer had given it the old coordinator's map of partitions, whose version is higher than the new one's. The lease leader's map now displaces any other. By reading, 0.7.2 has this too |
| A rebuilt partition issued the old generation's epochs again | A roster of the old lease group arrived late. Our first rule trusted any roster from the partition's own address, which the old coordinator had had too. Real connections end with their process, but the rule should not rest on that |
| The lease leader threw in `Plan.nextMove` | Just after a rebuild it agreed, by the file's old map, to remove the only shard that was left. The plan is dropped when the newer map comes. By reading, 0.7.2 has this too |

[The simulation of lost disks](recovery-simulation.md) has the table of rules taken out.

## Costs

A rebuild needs an answer from every shard that has keys, and all their servers on 0.8.0. The lease leader asks each shard four times a second, from its leader's memory. A new cluster no longer waits 3 s for leases that cannot exist.
A claim and a commit make one more comparison; that was not measured.

## What is still assumed

At a rebuild the old coordinators are stopped. If they keep a quorum, and are cut off from every shard together with some members, those members go on reading their heaps. They can write nothing.

## Folders from before the upgrade

A coordinator that had yet to fence its shards renewed leases with no confirmation, since a shard of 0.7.2 cannot be asked for a fence. So folders last run by 0.7.2, started after a rebuild while the shard
was down, renewed a deposed owner, which gave over 200 stale reads in 30 s. Such a coordinator now needs the store's word like any other: a shard with keys that has no fence, or whose leader still runs 0.7.2.
Demanding it only from the group's level 0.8 on would have left one renewal after each cold start.
