# The deletion after a move passed the lead round

**Found by** a model-run test of the servers. `SweepPassesLeadRound` shows it. With large records on a slow disk, the leader handed over every 11 s, and the moved keys stayed.

**Cause.** A page ended by the bytes that it kept. A deletion keeps only keys, so one page read gigabytes, and after 10 s the disk counted as hung.

**Fix.** A page also ends a second after its seek. With 100 ms, which included the seek, the move before it did not end in time: a seek reads a large record from each file. The search for an erased key's history, which had the same shape, ends after 16 MiB.

**Tests.** `CargoScanTest`.

**Cost.** A reading of the clock for each record. A new leader still begins its pass from the start, over what is left.
