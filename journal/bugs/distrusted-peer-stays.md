# A peer whose authority was dropped stayed connected

**Known** as a limit, and shown by a model-run test under stress with `DistrustedPeerStays`. The member went on renewing its lease, reading and writing.

**Cause.** Certificates were checked only in the handshake.

**Fix.** Each link remembers which authorities last accepted the other end's certificates, and when the first of those ends. If the files have changed, or that time has come, they are checked again,
and the link is closed if a handshake would now fail. Reconnecting every link at each change was rejected: a peer need not take part in a polite close, and a large fleet's handshakes are costly.

A context that the application made does not show its trust manager, so its connections are not checked again.

**Cost.** A certificate that expires now ends its open connections too, where a cluster used to limp on until they broke.

**Test.** `TlsTest.aConnectedPeerIsDroppedWithItsAuthority`, which timed out before the fix.
