# Native TLS by default

## The problem

With TLS and JSON, 23% of a cold fleet's calls failed in its first 40 s, and 10% without TLS. Meeting 1,000 peers cost a new JVM 12 to 16 s of CPU, most of it for compiling the JDK's cryptography.
After a zone's loss among 400 members, handshakes took 3 to 8 cores. With only the quick compiler, half of the survivors' engines' samples were in the JDK's cipher, which is fast only once it has been optimized.

## Options

The figures are from a study on a busy machine, and from [an earlier entry](tls-at-size.md).

| Option | CPU-seconds for 1,000 peers | Verdict |
|---|---|---|
| The JDK's TLS | 12 to 16 | JDK 25 and other kinds of key change little |
| Links keyed from a secret of the coordinator's | 1.1 to 1.7 | Not allowed, since it is cryptography of our own |
| Resumed sessions | | Not built. Every pair is new after a deploy, and a resumed session checks no certificate |
| Dialling all peers before the load | | Not built. It makes more handshakes, and only earlier |
| Conscrypt, installed by the user | 3.4 | It changes TLS for the whole JVM, and shook hands on the engine's thread, which made a takeover slower: 5.6 s against 4.0 |
| **Conscrypt, unregistered, with whole handshakes on the workers** | below | Built |

Unregistered, it had failed every handshake with "Unknown authType: GENERIC". That is only its name for the key exchange of TLS 1.3, which the JDK's trust manager calls "UNKNOWN". `Authorities` translates it, so certificates are checked as before.

It delegates no tasks, so each end's turn of a handshake, from the bytes that came to those of the answer, now runs on a worker. The JDK's engine goes the same way.

## What it gains

A new JVM that greets 1,000 peers used 3.0 CPU-seconds for that, against 10.9 before. Each is one run on four cores, in which all peers showed the same certificate.

    taskset -c 0-3 ./leasehold lab run tidewater --members 16 --keys 80000 --rate 12000 --cold --seconds 40 --tls --values json \
      --shards 1 --directories 1 --server-jvm=-Xmx768m --server-jvm=-Xms768m

On a busy machine 19% of the calls failed before, and 16% with it, in one run each. That second run also had the new warm-up and the shorter lease. **The aim of 5% is missed.** Sixteen members have few peers, and what fails them is [the compilers](../speed/survivors-compilers.md).

Among 400 members, handshakes took 2 cores after the loss of a zone, where they had taken 5. The killed members' return then failed 146,000 calls, against 406,000. Those are single runs, with other changes between them.

## What it costs

- A dependency of 7 MB with native code. A process that cannot load it logs one line, and uses the JDK's. That was tried without the jar, but not on musl or Windows. Java 24 and later warn of native access unless a flag allows it.
- About 50 KB for each link outside the heap, counted from its source. Closing a link frees two thirds of that at once, and the collector the rest.
- BoringSSL, as Conscrypt sets it up, accepts no peer whose key is Ed25519 or P-521, and has no setting for it. A process with such a key uses the JDK's TLS. So a cluster of either sort works, and one that mixes them no longer does. A renewal that would change the sort is passed over.

Handshakes are no fewer than they were. Each member still dials every owner that it calls, and the followers of a group whose leader it has lost.
