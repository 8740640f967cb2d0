# `trust-disk` said that nothing was changed after it had opened a shard

**Found by** a model-run test of the servers, in `AcceptedSettingsSayNothingChanged`. No release had it.

**Cause.** The last line went only by whether an order was needed, and a second run with `--accept-lost-settings` needs none.

**Fix.** It also goes by that acceptance. There is no cost.

**Tests.** The program, and `RepairsTest.withNoCopyOfTheSettingsNothingIsWrittenUntilTheOperatorAcceptsThat`.
