# Cold reads behind a full link make commits fail

**Found by** runs of [gateways behind a slow link](../gateway-rate.md#cold-keys-behind-a-full-link), which has the cause, the bound that was tried, and what a fix needs. It is open, and no further attempt was made.

`ColdReadsStarveCommits` shows it. Behind 20 Mbit/s, 247 of 1,000 small writes succeeded beside too many cold reads. Beside a few, all did.
