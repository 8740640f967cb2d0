# A frozen host in the URL delayed every new connection

After a call has timed out, a session looks for the primary from the next host on, so that [a deposed primary](unasked-standby.md#a-deposed-primary-delayed-writes) cannot keep it.
It asked the hosts in turn, and one that takes connections and says nothing cost up to 5 s. It cost the same while the primary restarted.

| Option | Verdict |
|---|---|
| Stay with a host after a timeout | A deposed primary's calls time out too, since its standby is gone. Not built |
| Remember silent hosts, and ask them last | The first search still waits, and so does each while the primary is down. Not built |
| Ask all at once | Every connection would cost one on each standby, and a deposed primary would win half of the searches. Not built |
| **Give each host 250 ms, and then ask the next one too** | Chosen. Hosts that have said no are asked again while one is silent |

The 250 ms decide only the order. A host that was passed over and then calls itself a primary makes the session's next search wait for each host, and so does a start that has been refused.
So a slow true primary loses to a quick deposed one once, and not for ever. A session does not dial a host while its earlier dial hangs, except in such a search.

`PrimaryTest` has the three cases. The first hung on the old code.
In `SilentHostDelaysRetry` the next write took 6,182 ms before and 82 ms after, in one run each. Beside a deposed primary it still takes 1.8 to 2.0 s after a restart.
