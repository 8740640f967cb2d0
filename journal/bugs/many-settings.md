# A shard's settings outgrew their messages

**Found by** a model-run review. Only by reading: after about half a million calls of `keepFor`, `ShardIs` passes 64 MiB. The coordinator asks for it four times a second, and leases rest on the answer.

**Cause.** `ShardIs`, `Resume` and `SettingsLeft` each held every setting that had ever been made.

**Fix.** A shard with over 8,192 settings tells the coordinator those that it has not logged, a page at a time, and begins again for each new leader of it. Such an answer does not count as whole. Settings beyond 200,000 go ahead of a `Resume`. An operator is shown a thousand. A limit on settings was rejected, since it would refuse programs that work today.

**Tests.** `ManySettingsTest`, `FactsCopyTest`.

**Cost.** Three new messages, which smaller clusters never send.

**What is left.** `HistorySettings` still lists all settings, and each `keepFor`, `keptFor` and call that manages an index asks for it. A first reading took the test kit for its only user, which was wrong. Those calls cost more with each setting, and time out once the list passes 64 MiB. `KnownSizeIssuesTest` shows that. They should ask for one name, or for one table's settings.
