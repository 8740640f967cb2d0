# An `import` in a server's pod passed the pod's memory limit

**Found by** a model's reading of the manifests, and then measured outside a container. A coordinator with the archive's options peaked at 3.17 GiB. An import of 1.5 million keys, in a JVM that was told of 4 GiB, peaked at 1.00 GiB.
Together they pass the limit of 4 GiB, at which the kernel would kill the coordinator. No kill was run.

**Cause.** The server touches its heap of 3 GiB at the start, and a command's JVM takes a quarter of the container for its own. Nothing was left for either's other memory.

**Fix.** The limit is 6 GiB, which leaves 1.5 GiB beside both heaps. The request stays 4 GiB.

**Cost.** While a command runs, the pod can be above its request, and so is evicted earlier from a node that is short of memory.

**Test.** `DeployTest.aServersContainerHasRoomForACommand`, which failed with the old limit.
