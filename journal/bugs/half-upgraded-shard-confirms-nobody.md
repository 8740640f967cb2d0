# A half-upgraded shard confirmed no coordinator

The fix for coordinators that return on folders of 0.7.2 made an upgrading coordinator wait for a shard's word before it renews. It passed 300 seeds. The full suite then failed
at seed 1381, at 556 with `--expiry` and at 496 with `--fault THROW`: members never got their leases back.

**My first guess was half right.** In all three a server had been replaced, and the coordinator asked the addresses of its old map. With the present addresses the seeds still failed.
The shard's leader ran 0.8.0, so its status proved nothing, and its group was below that level, so it answered "busy" when asked for its fence. Every rolling upgrade passes through that state.

**Fix.** A shard describes its fence at any level; only raising it waits. The coordinator asks upgraded replicas for the fence, and older ones for their status, at the addresses that its calls use.

More seeds then found 1069 with `--expiry`. A coordinator on old folders heard of its successor while a join was in its log, and an invariant stopped it. That was safe, but no fault: it now
leaves that join unanswered. The suite runs 1,100 such seeds, to include this one.
