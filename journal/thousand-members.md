# 1,000 members, 20 million keys and 2 million calls a second

## The question, written before the run

Does the fleet carry that load of `tidewater` with TLS in three zones, and what gives way first: members' CPU, the shards, the directory, or the owner of the hottest key, which gets 27,000 calls a second?
And is every key that is asked for writable within 10 s of a zone's loss?

One machine cannot answer. On 32 cores 1,000 members carry 40,000 calls a second, a fiftieth of the rate, and their heaps do not hold the keys.

The size comes from the run of 0.7.2 at half the rate in plaintext, in which the members used 129 cores and the store's 96 were 90% busy. Twice that, with TLS, must fit in two of the three zones:
75 machines of 8 cores for members, 36 for the store and 3 for the coordinator. The split check has only run on one machine, so nine machines of 2 cores try the scripts first.
