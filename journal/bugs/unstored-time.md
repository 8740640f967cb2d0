# A date that was not stored read as today

**Found by** a model-run test of the clients, with `UnstoredDateReadsAsToday`. A field began at the present second or day. It had no getter, or its class left out defaults. The write was acknowledged, and each read gave its own time.

**Cause.** A write is checked by decoding it at once. A field that is not stored passes if its initialiser gives the same again.

**Fix.** `UnstoredTimes` refuses a value in which such a field holds a time from 2024 to 2089: a `java.time` type, a `Date`, or a number of seconds or milliseconds that is not a round limit.
Whether a field that is no property is stored under some other name is tried once, by changing it in a decoded copy.

| Option | Verdict |
|---|---|
| Refuse every field that is not stored and not empty | Sound, but it stops every class with a private constant, or with `NON_DEFAULT` and 3 lives |
| Store the defaults that are not empty | Earlier releases cannot read a stored default that they would leave out |
| Read the constructor's code | It cannot tell `Duration.ofDays(3)` from a clock without following every call |
| Refuse what is near the present | A constant would be accepted for years, and then refused for some days |
| **Refuse times of a fixed era** | Chosen |

**Left.** This tells a time by its looks. A count of days, a date as text, a time inside another object that is not stored, and a setting of the process are not noticed.
Nor is a field with no getter in a class that cannot be decoded from `{}`, since [a later fix](cached-hash-taken-for-time.md). The program shows that case now, and is expected to fail: see [what was tried](unstored-time-demanding-creator.md).

**Cost.** A constant of that era in such a field is refused until it is static or stored. Writes of a class that has such fields walk the value once more.

**Test.** `UnstoredTimesTest`. Its first case failed before.
