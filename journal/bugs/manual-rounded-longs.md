# The manual's repair changed a 64-bit id

**Found by** a model-run test of the operator's tools: `DocumentedRepairRoundsLongs`. Setting `gold` as the manual said turned the sword 1234567890123456789 into 1234567890123456800.

**Cause.** The manual passed the whole value through jq's `fromjson`, and jq 1.6 holds numbers as doubles. `import` advised `jq -c '.[]'` for an array, which does the same to every value.

**Fix.** The manual takes the value's bytes from `base64`, and changes them in an editor. `import` no longer advises jq. `put` cannot tell a rounded number from one that was meant, and does not guess.

**Cost.** None. **Test.** The program runs the line that it finds in the manual. There is no JUnit test, since no code was at fault.
