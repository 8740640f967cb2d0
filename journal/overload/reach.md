# One account of what a member can reach

## The problem

Model-run tests cut one member off from the store, or from the other members, and left it its lease. It kept its keys, half of a feed, or a quarter of all timers, for as long as the cut lasted.
Keys went by a flag that lapsed after 5 s, timers by a read that they kept open, and feeds by nothing. Three classes sent probes of their own.

## The design

`Reach` knows since when each shard has owed any answer. A late request makes it read a key that nobody uses, and that read stays out. So the knowledge outlasts the work that brought it, and no lock delays it.
`Isolation` says the same of the other members. Work leaves after 2 s of silence, and only for a member that is better off.

| Work | Leaves | Comes |
|---|---|---|
| A key | When a write is late, and its shard has been silent for 2 s, whichever request began that wait | To a caller whose shard is not late. One that was slow of late must have had a probe answered |
| A feed's part | Its holder offers it, and serves it until another asks | To a worker whose probes of the part's shards were answered |
| A sector of timers | When a member with a better grade offers | By the grades, of the clock and of the links |

## Options that lost

| Option | Why not |
|---|---|
| A member without the store gives up its lease | If the store is down for all, nobody serves reads |
| A worker frees its parts | With a shard down for all they go round, and then stay free. A part that lies in two shards would stop on the healthy one too |
| A new field for the offer | An older worker drops it when it writes. A holder that names itself as heir needs no new format, and older workers keep that |
| A message that tells other workers | The holder does not know those that stand by, and must still save its cursors |
| A runner is unfit when a run times out | One owner that is cut off makes every runner unfit, and so none is replaced |
| A wider margin for clocks | Any margin has two wrong clocks beyond it. Grades compare members with each other |

## Wrong guesses

The first plan had the cut-off worker simply write its offer. But it may own the consumer's key, which only another's write takes from it, and an idle worker wrote every 10 s, one that stood by never.
Now a worker writes if the key has not changed since its last round, and another member has parts. That is one or two small writes a second for an idle consumer.

## Figures

On real processes, with a busy machine:

| Program | Before | After |
|---|---|---|
| `CutOffOwnerTakesKeysBack` | No transfer in 30 s | 2.2 s |
| `SlowCommitLeavesKeysAtCutOffOwner` | No write in 21 s | 2.1 s |
| `CutOffConsumerKeepsItsParts` | 101 of 200 changes in 30 s | All in 2.4 s |
| `CutOffRunnerKeepsItsTimers` | 156 of 600 not run | All, the latest by 2.9 s |
| `SmallSkewKeepsSlowRunner` | None of 40 in 30 s | All in 1.3 s |

In `UnfitMemberTest` two members write two keys for 30 s while the store is down for both. The keys moved 3 or 4 times, and now at most once each.
A store that answers reads and finishes nobody's writes still moves them: 9 times before, and 7 now. Such a key cannot be read at its owner anyway.

Sectors still pass to members that stand by while the store is down for all, at most once to each, since those have not asked the store anything. Probes from a whole fleet would cost more than that does.

## Left open

**An owner that renews and answers nobody,** not even the directory, keeps its keys for 2 s of patience, five recalls and a lease. For its keys to take writes within 3.5 s, its renewals would have to be refused from the first complaint on, until it answered the directory.
That was not built. [A starved fleet](starved-fleet.md) lost 11 to 81 of 250 members under a rule that was more patient, and a member that loses its lease drops all of its keys.

**A member that is cut off from most owners** gets none of their keys, and its writes to them fail. A recall for it would take each key from all the others, who could not reach it in turn. Passing calls on through a third process would mend that.

`KnownIssuesTest` shows both, and [a later entry](stalls-that-stay.md) weighs more options.

Under load the hand-over was often late, for [seven reasons](../bugs/late-hand-over-under-load.md).
