# An owner ignored large writes that small ones had passed

**Found by** a model-run test of the core, with `LargeWritesAreDropped`. Of 200 saves of 70 kB, each sent with a small write, some got no answer until they were sent again a second later.

**Cause.** A message over 64 KiB goes in pieces, and small ones pass it. Each passed call leaves a gap in the numbers that its owner has seen. `DuplicateFilter` kept 32 gaps, and took a call in an
older one for a repeat.

**Fix.** It keeps 1,024. A sender holds at most 32 MiB for one peer, which is 512 such messages, so the number now follows from a bound. A call in a forgotten gap is still dropped, which is the safe side.

**Cost.** A gap takes about 80 bytes until its call comes. One whose calls were lost stays until 1,024 newer ones push it out.

**Test.** `DuplicateFilterTest.takesAsManyOvertakenNumbersAsALinkCanHoldLargeMessages`, which failed before the fix.
