# An erasure went by versions

`erase` removes the arguments of its key's earlier transactions from other keys' histories, and must leave those of later ones. It told the two apart by the key's version, which its receipt held. That failed twice:

- After `trust-disk --accept-loss` a key's versions start again, while its partners on other shards still name the higher ones. The erasure succeeded and left those arguments, in every run on real processes.
- A second erasure empties the first one's receipt. A retry of the first then fell back on the key's present version, and took later arguments too. The simulation had an exemption for that.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Versions jump at `trust-disk`, as they do at a restore | It rewrites every row, or needs a floor that moves carry to shards with living owners. The size of the jump is a guess |
| Compare epochs too | A vacant key is written at its partition's last epoch, which need not rise across the loss. Every erasure would need a grant, and every partner 9 B |
| `trust-disk` mends the other shards' records | It needs every shard, and a command that is cut short leaves the fault |
| Erase all arguments before the write | An erasure that is then not applied has changed something, and a late copy of the message takes later arguments |
| Compare the records' times | A wrong clock would break a promise that assumes none |
| **The key has a life, which each erasure raises** | Chosen |

The life is the last number of the key's ledger, and is left out until the first erasure. A record names each partner's life, in one byte as a rule. After its write, `erase` reads the row, and removes the arguments of all earlier lives.
A retry does the same, so the receipt needs no result, and the fall-back is gone.

A new life is above the last one, above the horizon under which a row was purged, and no lower than the time. So no clock matters unless an *erasure* was among the lost writes, and then only if it has gone back by more than the outage.

`ErasureAfterLossTest` and a case of `HistoryTest` fail without this, and the simulation's exemption is gone.

## Two faults of the simulation's check

Neither was the product's.

| Seed | What the trace showed | Now |
|---|---|---|
| 9201100 | A transfer began at 6.040 s, its second table's history was confirmed at 6.150, and it was decided after that. Only writes that *start* afterwards are promised a record | A missing twin is excused by the request's start, not by its commit |
| 9201162 | No setting was ever sent: the run ended at 7.06 s, between a try that found no member and the next | The check waits for that next try |
