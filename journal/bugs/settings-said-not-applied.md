# A setting said "not applied", and took effect

**Found by** a model-run test of the core: `UnappliedDiscardDropsHistory` and `UnappliedIndexCallsTakeEffect`.

**How it showed.** With the coordinator down, `discard` threw `NotAppliedException`, and all history was gone. An index's `create` and `drop` did the same.

**Cause.** A setting was sent as an `Inquiry`, which times out as a read does. But a shard logs a setting before the coordinator has its copy, and one shard's setting spreads to the others.

**Fix.** Each call that sends a setting runs inside `api/SettingChange`, which uses `call/Steps`. From the first sending on, any failure is `OutcomeUnknownException`, also that of a later step such as the wait for an index's build.
Its `retry()` first sends the same setting again. If that shows that another caller has turned the thing on or off since, it stops, so a retried `discard` does not drop a history that was begun after it.

**Test.** `EveryChangeTest` finds the API's methods by reflection, and fails for one that is neither tried nor listed as changing nothing. It takes each through lost answers, a timeout and an interrupt, at each step.

**Cost.** A service that catches `NotAppliedException` around `keepFor` at its start must catch `OutcomeUnknownException` too. The call ends as unknown even if it only confirmed a setting that stood.
