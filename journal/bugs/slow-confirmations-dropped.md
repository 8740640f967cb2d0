# Confirmations that took over 250 ms were dropped

**Found by** reading. While its shards ran 0.7.2, a restarted coordinator asked them every 250 ms, and took only an answer to the last question. With slower shards it would renew no lease.
A follower's questions to its own leader had the same fault.

**Fix.** `OpenQuestions` keeps the questions of the last lease for both, and an answer counts from when its own was asked. Asking less often would only have moved the limit.

**Wrong guess.** The test at first failed with and without the fix: its member's lease ran out, and then the tests' stand-in gave the same "random" number at every call. The mended
`MandateTest.anOlderShardConfirmsAnUpgradedGroupThoughItsAnswersAreSlow` fails only without it. The follower's side has no test of its own.
