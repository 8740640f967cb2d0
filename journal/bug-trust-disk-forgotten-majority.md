# `trust-disk` drops a majority that nobody who answers remembers

**Open.** A model-run test of the fix to `trust-disk` found it, with `TrustDiskDropsForgottenMajority`, in 2 runs of 2.

**How it showed.** Replica A is down while B and C are replaced by D and E. A write is confirmed, and D and E are cut off. A, the emptied B and C, and every coordinator restart with the old cluster file.
`trust-disk --accept-loss` with that file does not mention D and E, and the confirmed write is gone.

**Cause.** The command asks the coordinators which replicas the shard has. They keep that in memory only, from the shard's leader, and after a restart they answer from their own file.

**Not fixed, and not tried.** The way is for coordinators to save each shard's last reported replicas beside their commit marks. That is a new stored format, and it was found too late to be tested.
