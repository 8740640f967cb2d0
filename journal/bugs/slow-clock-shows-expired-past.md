# `History.at` showed an expired value on a member whose clock was behind

**Found by** a model-run record of clients' requests: `SlowClockShowsExpiredPast`.

**How it showed.** A value had expired and been removed. A member that was a minute behind said that the key still held it a second after its expiry.

**Cause.** `at` compared the expiry with the member's own clock, even for a value that the key no longer held.

**Fix.** The clock counts only while the key still holds that very value.

**Test.** `PastExpiryTest`.

**Cost.** None.
