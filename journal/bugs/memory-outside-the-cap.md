# Watches and expiring values took memory outside `maxMemoryBytes`

**Found by** model-run tests under stress, on 0.6.0. Both went with other fixes, and were listed as open for a release longer, since their programs are not allowed to fail CI by passing.

| Program | Then | Cause | What mended it | Now | Test |
|---|---|---|---|---|---|
| `WatchKeepsValues` | 20,000 quiet watches held 796 MB under a cap of 32 | Each kept its last value, to tell whether the next was news | It keeps a digest | 36 MB | `WatchTest.aQuietWatchKeepsNoValue` |
| `ExpiringValuesUncounted` | 380 MB under a cap of 64 | The gauge parsed a value with its expiry header on, failed, and counted its shared decoding as nothing | A value with unknown fields is never shared, and the gauge parses nothing itself | 65 MB | `HeapGaugeTest.anExpiringValueWithAnUnknownFieldIsGaugedClosely` |

Both tests fail on be7c579. A watch itself takes under 2 kB, outside the cap.
