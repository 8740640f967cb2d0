# With thousands of settings, `keepFor` stalled its member

**Found by** a model-run test of the servers' fixes (`ManySettingsStallMember`). With 7,000 settings, a burst of `keepFor` held plain writes up for 2 to 3 s. The code is that of 0.12.0.

**Cause.** Each such call lists all settings of all shards, and compared the lists item by item on the engine's thread, in quadratic time.

**Fix.** It compares sets. The call still lists every setting, so it costs time in proportion to them, and its answer has no bound.

**Test.** Only the program, since any other would be a test of speed.
