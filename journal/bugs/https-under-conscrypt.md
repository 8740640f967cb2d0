# HTTPS kept descriptors, offered weak ciphers, and refused a web server's certificate

**Found by** a model-run test in the field, and by a model's review. In `ClosedHttpsConnectionsKeepFiles` four clients used up 8,192 descriptors in 20 s. `HttpRefusesWebCertificate` shows the last. The review found that the JVM's disabled algorithms were ignored, and that a link never changed its key.

**Cause.** HTTP took the context that was made for the cluster's links. That is Conscrypt's, which frees an engine only once both directions are closed, and never reads `jdk.tls.disabledAlgorithms`. It was also checked for `clientAuth`, which only a link needs.

**Fix.** `Security.httpContext` reads the same files into a context of the JDK, and asks only for `serverAuth`. The server narrows any context to TLS 1.2 and 1.3 with forward secrecy and authenticated encryption. It also closes the engine whole, since an application may pass a Conscrypt context of its own. A link ends after 256 GiB, and is dialled again.

**Tests.** `HttpsTest` and `TlsKeyTest`, whose four cases failed before, and the programs.

**Cost.** A new JVM's first HTTPS requests are slower, as the JDK's TLS has to be compiled. A certificate without `clientAuth` is now refused when the member starts, and not by `Security.pem`. A busy link breaks once in 256 GiB, and what was on its way is sent again.
