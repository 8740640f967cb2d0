# Naming groups, and following `replace`

Up to 0.6.0 an address was a group's identity, and each holder kept its own list: the cluster file's at its start, or the layout of its first lease.
Two things were needed. A wrong address must be harmless, and a right one must reach everybody.

## The name

| Option | Verdict |
|---|---|
| A field in each message that lacked one: `Poll`, `Finish`, `Page`, `Adopt`, `Abandon` | They are log steps too, so the logs would change. The next new message would forget it |
| The group in the connection's greeting | One address serves several groups in the warm-up's stubs, and the simulation has no greetings |
| The group in the envelope, `Request` and `Probe` | Chosen. One byte, no log changes, and `Rpc.group` cannot be called without it |

The refusal is a plain `NotLeader`, which every caller already handles. A peer of an older level is sent the old envelope.
`Resolve` always named its home, so a new shard refuses that from an old caller too. Its `Poll`, `Finish` and `Abandon` cannot be checked.

## The addresses

| Option | Verdict |
|---|---|
| `replace` logs the new list in the lease group | A shard could not be repaired while the coordinator is down, and a command that is stopped leaves the two apart |
| Gossip, ordered by term and index, beside the commit marks | A stale entry with a high term would never go, and members and gateways take no part in it |
| Ask the coordinator when a group falls silent | An idle process may know no living coordinator by then |
| Leaders report each second, and the last word counts | Chosen. Nothing is stored, and a wrong entry lasts until the next report |

`AddressBook` is the one list. `ReplicaGroup` tries it beside the addresses that it was given.

What went wrong on the way:

- I first took every report. But servers that were started for a shard which was never added have the next shard's name, and could have drawn its keys.
  A report must now share a server with what the coordinator knows. The price is that coordinators which miss three replacements of one shard need the new file.
- That broke `EditedShardsTest`: a coordinator whose file has two lines swapped used to be put right by the shards' redirects, and was now refused by name.
  A report that equals another line of the file is taken too.
- At first only the lease group's leader answered. In three runs of the simulation, such as seed 2901, a gateway knew only a follower after two quick replacements, and was lost after the third.
  A follower now names its leader.

## In the simulation

A fifth of the seeds replace servers amid their faults, unless they have none or have old releases, and most successors get an address that another server had.
3,000 seeds reused 1,880 addresses. A group keeps one of its first servers until the calm, in which one group loses that too.
The simulated log changes its replicas at once, so Raft's own change of members is left to `ReplicaGroupTest` and `ReplaceCommandTest`.

The new messages shifted the random numbers, and two scenarios failed that held only by the luck of seed 1. Of seeds 1 to 100, on 0.6.0's own code,
`aMemberThatSleptThroughARemovalFindsTheKeyAndItsReceipt` failed 26, and `aLambdaThatRunsAgainWithTheOneBeforeItIsNotToldTheResultOfThatRun` 41.
Each now sets up what it relied on, with the same assertions. They still fail 11 and 7, so a later change of the protocol may meet them again.

A second reader found the change to the first of those tests weaker, since it left out a removed server that is only silent. It is undone: the test is as in 0.6.0, and passes on its seed. Why it fails on other seeds, in both releases, is not traced.
