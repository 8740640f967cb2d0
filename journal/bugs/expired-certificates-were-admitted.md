# Expired certificates were admitted

**Found by** a model-run test of the servers and their tools. It broke SE2, SE5 and SE7.

| Program | How it showed |
|---|---|
| `ExpiredSelfSignedStaysIn` | A member whose certificate `ca.crt` lists went on writing after its end, on open connections and on new ones |
| `ExpiredIntermediateIsAdmitted` | `ca.crt` held a root and its intermediates. A process whose intermediate had expired a month before started, and wrote |
| `ExpiredCertificateResumesSession` | A proxy resumed its TLS sessions after its certificate's end. Each connection was served until the next sweep, which was enough for a `put` |

**Cause.** Dates were left to the JDK. It ignores those of any certificate that it is told to trust, and looks at no certificate in a resumed handshake.

**Fix.**

- `Authorities` is now the context's trust manager. It gives the JDK only those certificates of `ca.crt` that are valid at the time.
  One ends no later than the certificate in that file that signed it. Signers are told by signature, since an authority and its successor often have one name.
- The handshake, the sweep, the check at the start and the reported time left all use that one rule. An open connection is checked again
  when any listed authority ends.
- `Link` makes the sweep's check at the greeting too, before it reads a message. With a context of the application's own, whose authorities
  are unknown, it checks the dates of the other end's own certificate.

**Options not taken.** Checking the dates of every certificate that a peer shows would refuse a chain with a needless expired tail, which works today,
and would miss an expired authority that the peer does not show. Turning off the JDK's session tickets takes a system property, which is the whole JVM's.

**Cost.** A cluster whose authority has expired unnoticed ran on 0.9.1, with an hourly warning, and now does not start. The check at the greeting
replaces the one at a connection's first sweep. Messages pay nothing.

**Test.** `TlsTrustTest`: four of its tests are of this, and each failed before the fix.

**The first fix refused a sound chain.** Its trust manager was a plain one, which the JDK wraps in a check of every certificate's algorithm, even of a root that is not needed. A model-run test of the fix found that (`NeedlessChainTailIsRefused`, which is its test).
It now extends `X509ExtendedTrustManager`.
