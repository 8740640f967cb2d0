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
