# Attempts

These patches hold designs that were built and not kept, and programs of checks. The entry beside each says why, and what it measured. A patch was written
for the code of its time, so look for its base at or shortly before the commit that last changed it. A newer patch names its base in its entry.

| Patch | Last changed in | Told in |
|---|---|---|
| [anchor-side-by-side.patch](anchor-side-by-side.patch) | 47e9994e | [anchor](../postgres/anchor.md) |
| [blocked-time-as-queue.patch](blocked-time-as-queue.patch) | 0d8100e2 | [market](../calls/market.md) |
| [check-in-each-value.patch](check-in-each-value.patch) | 61ac4f41 | [check-in-each-value](../values/check-in-each-value.md) |
| [cold-ramp.patch](cold-ramp.patch) | 4fe673b1 | [gate](../overload/gate.md) |
| [contacts.patch](contacts.patch) | 63c65420 | [large-writes-cost-election](../bugs/large-writes-cost-election.md) |
| [details-programs.patch](details-programs.patch) | 2715c544 | [forms](../values/forms.md) |
| [direct-commit.patch](direct-commit.patch) | 4e2a2dc4 | [direct-commit](../calls/direct-commit.md) |
| [entry-of-wrapped-codec.patch](entry-of-wrapped-codec.patch) | c4614e0e | [wrapped-json-read-in-new-sense](../bugs/wrapped-json-read-in-new-sense.md) |
| [evacuate-market.patch](evacuate-market.patch) | 35d58a4c | [one-rule](../overload/one-rule.md) |
| [failing-reads.patch](failing-reads.patch) | 94978860 | [limits-of-deploys](../values/limits-of-deploys.md) |
| [fault-programs-0.9.0.patch](fault-programs-0.9.0.patch) | 5b7c7da5 | [testers-0.9.0](../releases/testers-0.9.0.md) |
| [fields-of-own-collections.patch](fields-of-own-collections.patch) | 999cbd81 | [fields-of-own-collections](../calls/fields-of-own-collections.md) |
| [fixed-fault-programs-0.8.0.patch](fixed-fault-programs-0.8.0.patch) | 438480f1 | [independent-check-0.8.0](../releases/independent-check-0.8.0.md), [release-check-0.9.0](../releases/release-check-0.9.0.md) |
| [held-back-programs.patch](held-back-programs.patch) | 4e2a2dc4 | [held-back](../releases/held-back.md) |
| [horizon-set-back.patch](horizon-set-back.patch) | d0f38b55 | [wrong-clock-stops-shard](../bugs/wrong-clock-stops-shard.md) |
| [identity-test-programs.patch](identity-test-programs.patch) | 4909446c | [identity-test-0.9.1](../releases/identity-test-0.9.1.md) |
| [late-fixes-programs.patch](late-fixes-programs.patch) | 1f60653e | [late-fixes-0.9.0](../releases/late-fixes-0.9.0.md) |
| [late-transactions-make-way.patch](late-transactions-make-way.patch) | 0d8100e2 | [market](../calls/market.md) |
| [legends-in-encode.patch](legends-in-encode.patch) | 92a94862 | [wrapped-json-read-in-new-sense](../bugs/wrapped-json-read-in-new-sense.md) |
| [load-steps.patch](load-steps.patch) | 4fe673b1 | [gate](../overload/gate.md) |
| [name-in-commit.patch](name-in-commit.patch) | 4e2a2dc4 | [names-in-the-commit](../calls/names-in-the-commit.md) |
| [one-rule-switches.patch](one-rule-switches.patch) | 35d58a4c | [one-rule](../overload/one-rule.md) |
| [queue-of-a-slice.patch](queue-of-a-slice.patch) | f2627572 | [late-turns](../overload/late-turns.md) |
| [late-turns.patch](late-turns.patch) | f2627572 | [late-turns](../overload/late-turns.md) |
| [wait-of-a-message.patch](wait-of-a-message.patch) | 52e2a956 | [late-turns](../overload/late-turns.md) |
| [lane-switches.patch](lane-switches.patch) | 52e2a956 | [late-turns](../overload/late-turns.md) |
| [owner-rig.patch](owner-rig.patch) | fa70a790 | [batches](../calls/batches.md) |
| [look-ahead.patch](look-ahead.patch) | See its entry | [ordinary-call](../speed/ordinary-call.md) |
| [paired-rig.patch](paired-rig.patch) | 99a00963 | [backlogs](../calls/backlogs.md) |
| [prefetch-keys.patch](prefetch-keys.patch) | 99a00963 | [backlogs](../calls/backlogs.md) |
| [priority-steps.patch](priority-steps.patch) | 22fd362f | [priorities](../overload/priorities.md) |
| [ramp.patch](ramp.patch) | 6940f7ee | [priorities](../overload/priorities.md) |
| [samples.patch](samples.patch) | 2faabc3c | [forms](../values/forms.md) |
| [http-hops.patch](http-hops.patch) | See its entry | [http](../features/http.md) |
| [sweep-usual-latency.patch](sweep-usual-latency.patch) | 0e351f05 | [declared-versions](../values/declared-versions.md) |
| [shard-time-leap.patch](shard-time-leap.patch) | 77098f23 | [first-leaders-slow-clock](../bugs/first-leaders-slow-clock.md) |
| [thread-for-each-waiting-callback.patch](thread-for-each-waiting-callback.patch) | 190d5c52 | [waiting-callbacks](../calls/waiting-callbacks.md) |
| [two-sided-proof.patch](two-sided-proof.patch) | 37a060be | [argument-forms](../calls/argument-forms.md), [kept-arguments](../calls/kept-arguments.md) |
| [standby-links.patch](standby-links.patch) | 367660f8 | [zone-recovery](../ownership/zone-recovery.md) |
| [trace-index-queries.patch](trace-index-queries.patch) | Its base is 1e8f2c74 | [indexes](../features/indexes.md#where-the-slow-queries-waited) |
| [wide-lanes.patch](wide-lanes.patch) | See its entry | [orphan-burst](../ownership/orphan-burst.md) |
| [large-store-run.patch](large-store-run.patch) | 6766a5dd | [long-moves](../store/long-moves.md). It is the script for timing moves and backups at 30 million rows, and has not been run. It needs helper programs that are not in this repository, in the folder `ST` |
| [joined-index-definitions.patch](joined-index-definitions.patch) | See its entry | [typed-indexes](../features/typed-indexes.md) |
