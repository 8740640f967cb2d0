# No swap succeeded after a deploy had added a `HashMap`

**Found by** a model-run test of 0.10.0, with `SwapFailsAfterAddedMap`.

**Cause.** The stored value lacks the field and keeps the initialiser's `HashMap`. The expected one has been encoded, and decodes with a linked map. The comparison took that for a lost order.

**Fix.** Where two decodings differ only in missing fields, a default with no order matches any order.

**Test.** `ExcusedStateTest.aValueThatLacksAMapMatchesWhatItReadsAs`. **Cost.** Such a swap waits a millisecond, as one beside a default of the time does.
