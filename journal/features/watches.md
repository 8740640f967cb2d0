# Watching a key

## The problem

A guild's members should hear that their bank has changed, in order and up to the newest state, through moves and deaths, without polling and without a slow one holding anybody up.

## Options

| Option | Outcome |
|---|---|
| The owner pushes each version to a list of subscribers | One hop. But it needs versions in every answer, sequence numbers to notice a loss, a limit on each key's rate, and a second way for large values. Designed in full, and not built |
| Read copies, with a listener | A write would wait for every watcher |
| **An alarm that rings once, set by a read** (31f30b7) | Three hops. Order comes from linearizable reads, one after another. The owner sends a few bytes, and only to watchers that have asked for more |

The push design fell on its corner cases. A large answer can be overtaken by a small push, which looks like a gap, and the resubscription has the same large answer. Fetching
large values by a read mended that, but a late push could then be older than the read. Once every state comes from a read, none of this arises.

The API pulls too: `next()` or `nextAsync()`. A listener on the callback pool would have held up futures, and a pool of its own needed a bound that 64 slow listeners would fill.

## Lost alarms

A broken connection rings every alarm at that owner. For a silent loss, a watcher lists its alarms to each owner every 2 s, and the owner answers with those that it lacks, or
all of them if its lease has lapsed. That is one message for each pair of members and not for each key. An owner of 0.3.0 never answers it, so during an upgrade a watch reads again every 3 s, with no code for that.

About half of the simulation's seeds open watches. Each state must be one that the store committed, no earlier than the last, and every watch must be current 10 s after the faults end.

## Waits that are given up

In 0.4.0 a state counted as shown once it had completed a future, whether or not anybody still waited for it. A loop with a heartbeat, which waits 200 ms and then waits
again, lost any state that came in between, and if that was the match's last it waited for ever. Each such wait also stayed on the heap until the key changed.

| Option | Outcome |
|---|---|
| Skip futures that are already done | It covers `cancel` and `orTimeout`. A `get` that times out leaves its future open, and so does a timeout on a later stage |
| Cancel the future when its `get` times out | A caller may ask the same future again, and `copy().orTimeout()` is the usual way to leave a future alone |
| A state is shown once somebody has read it | `allOf` and `isDone` read nothing, so a caller that uses those would get one state for ever |
| **The future and its stages report when their caller gives up** | Chosen. The watch keeps the newest state until a wait that was not given up has it |

An open future that was given up is handed to the next caller, so a quiet key holds one. Where a caller both gives up and sees the state through a callback, it gets that
state twice, which is the harmless side. Two things cannot be seen from the future: that it lost a race in `anyOf`, and that a stage which the caller hung on it is no longer
wanted. Such a stage stays until the key changes, as on any `CompletableFuture`.

`forEach` used to end at a state that did not decode, so one bad write silenced every listener for good. It now logs the state, or gives it to a second listener, and goes on.

## Quiet watches past the memory cap

Evicting a watched key rang its alarms, and the watcher's next read took the key again. So 10,000 idle watches on values that did not fit
claimed and evicted for ever. Watches on absent keys did the same past their eighth of the cap.

| Option | Outcome |
|---|---|
| Poll the store for keys with no owner | A read for each watch and interval, and changes come late |
| An alarm at the directory, which rings when the key is granted | No grant and no claim at all, and the first plan. But "free" in the directory does not mean that the row stands still: an expired owner that is cut off from the coordinator goes on committing until somebody claims the key, and a dead one's commit can land late. The watch would miss those for good. Not built |
| An alarm at the store | PostgreSQL has nothing of the kind for a row. Not built |
| **Park the key: drop the value, keep the grant** | One grant and one claim when the watch opens, which fences every earlier owner. No new message and no change to a server |

Every writer must come to the member that the directory names, so its alarms are enough. It hands a parked key to the first other member that
calls, so a watch does not decide where a key lives. The price is an entry in the directory for each watched key, and one more hop on its first write.

A watch's read now waits a second, not 100 ms, before it also asks the store. The store's answer sets no alarm, so in a burst of new watches
each would have read again half a second later, and loaded its parked key again. That was reasoned, not measured.

With 10,000 watches on 20 kB values and a cap of 170 MB, the member claimed 229 keys a second in the first five seconds, and none after
(one run, on a busy machine).
