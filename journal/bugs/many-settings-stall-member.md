# With thousands of settings, `keepFor` stalled its member

**Found by** a model-run test of the servers' fixes (`ManySettingsStallMember`). With 7,000 settings, a burst of `keepFor` held plain writes up for 2 to 3 s. The code is that of 0.12.0.

**Cause.** Each such call lists all settings of all shards, and compared the lists item by item on the engine's thread, in quadratic time.

**Partial fix.** It compares sets. The call still lists every setting, so it costs time in proportion to them, and its answer has no bound.

**Still open.** The program passed once, and then failed in the full check: the slowest small write took 1,170 ms, and its limit is 1,000. The limit stands, and the program is expected to fail. The likely cure is to ask the shards for one name's setting instead of for all.

**Test.** Only the program, since any other would be a test of speed.
