# A consumer that started first stopped an old build's writes

**Found by** a model-run test of the clients. After the manual's rollback, an old instance consumed one older event before it opened its table. From then on it refused every put and update of that class, and advised the `--retire` that had been run.

**Cause.** With no table open, nothing said that the field was given up, so the event counted as a read in part. Only a retirement that came after the table's first entry ended such a read.

**Fix.** When a table opens, or its first entry comes later, the earlier reads of payloads are judged by that entry, as later ones are.
To forget them for good would be simpler. But a second table may open afterwards in which the field is still in use, and would then take a copy without it. So that table's opening counts them again.

**Test.** `EarlyConsumerStopsRolledBackBuild`, and three cases of `DeployTableTest`. One fails without the fix, and one without the second table's rule.

**Cost.** None for calls. Until the table is open, such a process still stores nothing of that class.
