# A caller's name is checked inside its commit (not released)

The code is commit a93c09e7, which was taken out again.

## The problem

A write under a caller's id waited for a look-up whenever its key had archived a receipt within the retention. A trace of the simulation showed a forwarded command at four round trips, where one with no id took three.
A model of 16 members with an id on every write put the look-up at 3.3 ms of a 10.5 ms median, and 7 of a 32 ms p99. The lab hid this, since it gives an id to one write in 20.

## Options

| Option | Verdict |
|---|---|
| Keep hashes of a key's names in its ledger | No store changes, but they must cover the whole retention. It would serve a short benchmark, and not a key with a thousand orders a day |
| Check as each replica applies the step | The log's format changes, and the index of names is derived, so replicas could disagree |
| **The leader checks before it proposes** | Chosen. The write's version shows that nothing came between, so the log is unchanged |

A used name rejects the whole commit, and fences its keys. So an id that may be a true retry, since it is no later than what its key has archived, still looks first. Only a name that comes again with a later time is rejected,
and its keys then look first for 10 s. A write that leaves no receipt looks too, since its commit would have no name to check.

## Result

`RoundTripsTest`, in the direct commit's patch, counted two round trips for a command under an id at its owner, and three for a forwarded one. They were three and four. Rates and latencies were not measured.

- A leader can check only its own shard's names. For a commit with names on several shards, the member does the look-ups just before it commits, the first and then the rest, while the keys wait.
  A transfer under an id then took 6 round trips, where the trace had counted five, and four cases of `TwoBanksTest` failed. The likely cause is that the look-ups held the banks' chains of commits.
  The [direct commit](direct-commit.md) was to cover that case, and it was a mistake to put this in without it, after running only some of the simulation's scenarios.
  Next time leave only writes of one key to the commit, or bring both changes together.
- Three cases of `SlowStoreTest` and one seed with expiry failed in the same build. Their cause was not found here. `SlowStoreTest` gives no ids.
- Through a gateway, the fallback took a resent commit's own receipt for a used name. That is safe, but failed the store's contract.
- That fallback at first sent the commit to a shard that lacked the first name's key, and was redirected for ever. Commits of many keys showed it.
