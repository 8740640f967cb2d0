# Checking the API, other libraries' versions and the manifests

## The public API

japicmp and Revapi compare with the last release's jar. No repository holds one, building it needs the Git history, and a
committed jar cannot be reviewed. So the released API is a text file of `javap`'s lines, and a test requires every line to remain
and every new abstract method to be announced. It is stricter than it must be: a method that moves to a parent counts as a
change. One `javap` call for each class took 22 s, and one for each module takes 2 s.

## Jackson and Spring Boot

Surefire runs the same compiled tests again with other jars in place of Jackson's or Spring's, which is what a service does to
the library. Jackson 2.16 is the oldest that works: it added the hook for sealed types and the limit on a name's length. On 2.15 making
a codec fails with a message that says so.

## Kubernetes

No container engine or cluster was at hand. An API server with its controllers checks more than a schema does: pod security,
and that a StatefulSet makes all its pods at once. The pods' command lines were then run in network namespaces, on JDK 25, with TLS, a
read-only root, and names that did not resolve for the first 15 s. All ten servers were replaced in turn at new addresses, and a
write and a read succeeded after each.

That run found two faults that the manifests' check could not: `-Dquick` builds no archive, and `init` makes the certificates'
paths absolute, so it must be given the paths that the pods see. Draining, volumes and the network policy are untested.
