# A renamed encrypted field could not be read

**Found by** a model-run test of the fixes to the codec, with `RenamedCipherFieldUnreadable`. 0.7.1 has it too. A build that renamed an encrypted field with `@JsonAlias` could read no stored value.

**Cause.** The field was excused under its current name, and looked up under the stored one.

**Fix.** It is looked up under the current name. Its decrypted contents are compared as before.

**Left**, from reading the code. In a set, such a field does not help to pair the elements. If they are alike but for it, and it is null in some, the value may still be refused.

**Test.** `SealedElementsTest.oneThatIsRenamedReadsUnlessItsContentsWouldChange`, which failed before.
