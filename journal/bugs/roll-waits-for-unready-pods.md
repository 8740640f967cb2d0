# `deploy/roll` could not replace two unready pods

**Found by** a model-run test of the guards, with `RollWaitsForUnreadyPods`, against a stand-in for kubectl. A real API server and its controllers, with no nodes, did the same.

**Cause.** By default Kubernetes evicts an unready pod only while its disruption budget is met. With two unready it is not, so the update that would mend them waited for them.

**Fix.** The budget has `unhealthyPodEvictionPolicy: AlwaysAllow`. Ready pods are still replaced one at a time, and only in a whole group.

**Cost.** A drain may evict unready pods too. A server is unready if it has not caught up, or has had no leader for three probes. If a network fault has left a whole group without a leader, a drain
can so restart sound replicas, and the group may then need all five to come back. No data is at risk. The setting needs Kubernetes 1.27.

**Test.** `DeployTest.twoUnreadyPodsAreReplacedBeforeAnyOther`, which fails without the setting. `deploy/check` used to expect that no pod is replaced while two are unready. It now expects that those two are, and no other.
