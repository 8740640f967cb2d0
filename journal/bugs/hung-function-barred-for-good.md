# Eight hung calls barred their function until a restart

**Found by** reading (J25).

**How it showed.** A function hung on eight keys, as on a connection that never answers. The cause passed, but those threads never returned, and the member ran no call of that function on that table again.

**Cause.** The bar ended only when a thread returned.

**Fix.** It also ends 30 s after the latest hang. Each further hang doubles that time, so a cause that stays costs about a dozen more threads in a day, and 20 in a year. `isLive()` stays false.

**Cost.** Those threads, which may be callers', and a stall of up to 0.6 s for each.

**Test.** `KnownIssuesTest.aFunctionThatHasHungOnEightKeysRunsAgainOnAnother`, which expected the failure, and `SideThreadTest`.

**Left open.** Two hung calls with a key in common still bar calls like them for good, and a timer that has hung waits behind two that still do. There the input is the likely cause.
With the same rule, one bad key would take eight threads in half an hour, and so bar the function on all keys and fail the liveness probe. `aFunctionThatHasHungTwiceOnOneKey` shows the first.
