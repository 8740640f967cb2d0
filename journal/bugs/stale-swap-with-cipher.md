# A stale swap succeeded if state shared a text with noise, beside a cipher

**Found by** reading what [an earlier fix](stale-swap-beside-noise.md) had left. A `transient` text holds the items and the time of loading. It differs at each decoding, so it was passed over, and a cipher made the bytes say nothing.

**Fix.** In that case `SteadyPieces` compares the words and the elements that all decodings of the stored value have in the same places.

**Left.** State that is mixed into the very word or number that varies, as in a text that is encrypted anew in memory. Two decodings of one value then differ just as two values do, and so do their bytes.
To say "another" there would fail every swap of that class, for ever.

**Test.** `ExcusedStateTest.itsPiecesShowSuchStateIfTheBytesHaveNoiseToo`.

**Cost.** Only for a value with noise in both its fields and its bytes: up to 30 more rounds of decoding.
