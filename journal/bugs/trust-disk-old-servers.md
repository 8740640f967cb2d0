# `trust-disk` sent earlier servers an order that meant something else

A model-run test of the operator's tools found two faults, before [the new order](../replication/trust-disk.md) was released. In `TrustDiskOnOldServersOverwrites` the command said that the absent folder was safe, and servers of 0.6.0 overwrote it.
In `TrustDiskHangsInRollingUpgrade` a group with one replica of each release elected nobody, and the command waited.

## Cause

For a server before 0.7.0 the order silently became the old one, which begins no history there and which a running replica ignores. A first repair changed only the command's last sentence, so the folder was still lost.

## Fix

The fallback is gone. For a group without a leader, the command refuses unless every replica that answers has level 0.7. It names the others, and says to restart them on this release with their folders.

## Cost

During an outage, the live replicas of that group must be upgraded first. The group serves nothing then, so the restart costs no more availability.

## Tests

`TrustDiskTest.noOrderIsGivenUntilEveryReplicaThatAnswersIsUpgraded`, with a stand-in that greets as 0.6.0.
Without the fix the command waited until the test's limit. On real processes both programs now meet the refusal, and in the second case the restart that it asks for brought the shard back with all 200 keys.
