package dev.leasehold.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Puts TLS on a connection. It only ever narrows what the context and the JVM allow. */
final class Https {
  private static final Pattern PROTOCOLS = Pattern.compile("TLSv1\\.[23]");

  /** Those with forward secrecy and authenticated encryption, as all of TLS 1.3 have. */
  private static final Pattern CIPHERS =
      Pattern.compile("TLS_(ECDHE_(RSA|ECDSA)_WITH_)?(AES_\\d+_GCM|CHACHA20_POLY1305)_SHA\\d+");

  private Https() {}

  static void addTo(Channel connection, SSLContext context) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setEnabledProtocols(matching(PROTOCOLS, engine.getEnabledProtocols()));
    engine.setEnabledCipherSuites(matching(CIPHERS, engine.getEnabledCipherSuites()));
    connection.pipeline().addLast(new Ending(engine));
  }

  private static String[] matching(Pattern sound, String[] names) {
    return Stream.of(names).filter(sound.asMatchPredicate()).toArray(String[]::new);
  }

  /** A native engine keeps its descriptors until both of its directions have been closed. */
  private static final class Ending extends SslHandler {
    Ending(SSLEngine engine) {
      super(engine);
    }

    @Override
    public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
      super.handlerRemoved0(context);
      SSLEngine engine = engine();
      try {
        engine.closeOutbound();
        engine.wrap(
            ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
        engine.closeInbound();
      } catch (SSLException noGoodbye) {
        // The JDK's engine objects if the client has not ended TLS first.
      }
    }
  }
}
