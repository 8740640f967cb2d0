# Calls that wait for a dead shard crowd a member's others out of a healthy one

**Found by** a model-run test of the core, on 0.11.0, as leads. `CrowdedShardTest` shows each in the simulation, beside a control. **Open.** In each, another member can write to the shard.

| Case | Cause | What a fix needs |
|---|---|---|
| Writes to 32 locked keys, in a table whose values are large or not yet seen | A claim that is parked behind a lock keeps the bytes that `Ownership.claimWithinBudget` counted for it, 1 MiB for a new table. Other claims wait for that budget | To release those bytes would let all the rows arrive at once when the locks end. The shard must say that a claim waits for a lock, which is a new message |
| Writes to 100 keys of a sealed range whose target is down | After 500 ms `Handovers.redirect` refuses them as busy. That narrows the window to 16, and 16 refused commits keep its places | A refusal that is about one key, which is a new message. An answer with the unchanged map frees the place, but each call would come again after a short fixed pause, with no window to bound them |
| Repeated writes to one such key | The key with which `Reach` probes the shard is in the sealed range too, so the member takes the shard for lost | Probes that change their key |
| Reads of 7,200 locked keys | They fill the widest window, of 4,096 calls, as [1,600 do not](locked-keys-fill-window.md) | See below |

**Tried.** While a shard is lost, `Reach` cancelled its probe at each look and sent another, with another key. The last two cases then passed, and the first two did not.
It was not kept: a shard that answers more slowly than probes are replaced would stay lost, and it was not run against the tests of outages or on PostgreSQL.
