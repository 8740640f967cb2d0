# A paused member outlived `trust-disk`

**Found by** a model's reading of the code (J47), and shown by `PausedMemberOutlivesTrustDisk`. A member was paused while its shard's loss was accepted. It went on, and read its own write as absent.

**Cause.** The command cannot tell a paused member from a stopped one, and the member took answers from the shard's new history.

**Fix.** `ShardHistories` keeps the history in which a member has first met each shard, by an answer or by the coordinator's word at its admission. On meeting a later one, the member drops that answer and leaves for good.
Its calls fail with the reason, and `isLive()` is false. A shard that has never had a key is left out, since `add-shard` may begin it again while members run.

| Option | Verdict |
|---|---|
| The coordinator refuses the join | Too late by itself: a member with no lease reads from the store |
| The shard refuses a mark of its earlier history | Servers show those too, and a member whose calls were all forwarded has none |
| No answer without a lease | It would close the gap below, but reads are promised while the coordinator is down |
| **The member compares histories** | Chosen. It needs no log step, and outlasts a rebuild of the coordinator |

**Still open.** Until it hears that shard or joins again, the member can get the loss from a key's new owner. In `KnownStaleMemberTest` it reads 500, and after its pause reads the key as absent.
That needs the shard's answer and that to its renewal both to be late, while the directory names the owner. We first tried a remembered owner at the same address, and reads after its lease was known lost. Those timed out.
A shard that was added after its admission has [its own entry](paused-member-misses-added-shard.md).
Members of earlier releases go on as before.

**Cost.** A look-up for each answer of a shard, and one message for each admission. A member that first joins in the moment between the command's look and its order is ended too, though it has seen nothing.

**Tests.** `OutlivedRepairTest`, `RegistrarTest` and the program. That required the read to succeed, and now takes a refusal that names the repair for a pass.
