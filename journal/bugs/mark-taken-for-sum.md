# A fingerprint's mark was taken for a checksum

**Found by** a record of clients' requests, once. An append that reused an id with another argument got the first result, and did not run. 0.9.0 has it too, and no fault is needed.

**Cause.** Releases up to 0.8.0 stored a second checksum where 0.9.0 stores a mark. `Fingerprints.match` still compared those bits with the other request's sum.
The mark is masked by its own sum, so the two are not independent. For that pair's difference of one bit, 192 of the 2^28 sums matched, or one in 1.4 million.

**Fix.** A fingerprint says whether it has a mark, and those bits then count as no sum. Nothing stored changes. An owner on 0.9.0 keeps the bug.

**Test.** `FingerprintsTest.aMarkIsNotTakenForASum`.
