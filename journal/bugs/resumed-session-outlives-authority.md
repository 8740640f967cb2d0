# A resumed TLS session outlived its authority

**Found by** reading, as the limit of [an earlier fix](expired-certificates-were-admitted.md). With `Security.of(context)`, a caller whose intermediate had expired resumed a session, and was served.

**Cause.** A resumed handshake checks no certificate, and a context does not give its trust manager away.

**Fix.** No session is resumed. We had thought that this takes a system property. But the JDK gives no ticket for a session that is invalidated during its handshake, so the listening end does that.
It also refuses a session from over 2 s before the connection, since the application may use the same context for a server that does give tickets.

**Cost.** None for the library's own callers, which never resumed. A dialling end resumes only if its context is wrapped to name peers, and the other end runs an earlier release. Conscrypt was not tried.

**Test.** `TlsTrustTest.aResumedSessionDoesNotOutliveItsCertificates` has both cases, and failed without the fix.
