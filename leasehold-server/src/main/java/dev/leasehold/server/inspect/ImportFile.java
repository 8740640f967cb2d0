package dev.leasehold.server.inspect;

import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The file of an import. It is known by its bytes, so that a copy under another name or on another
 * machine is the same import. A pipe can be read only once, so it goes into a temporary file.
 */
final class ImportFile implements Closeable {
  final String digest;
  private final Path path;
  private final FileChannel channel;
  private final long size;

  /** Null for a pipe. */
  private final @Nullable FileTime modified;

  ImportFile(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      throw new IOException(path + " is a folder, not a file of JSON Lines");
    }
    this.path = path;
    modified = Files.isRegularFile(path) ? Files.getLastModifiedTime(path) : null;
    channel =
        modified != null
            ? FileChannel.open(path)
            : FileChannel.open(
                Files.createTempFile("leasehold-import", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    try {
      if (modified == null) {
        try (InputStream pipe = Files.newInputStream(path)) {
          pipe.transferTo(Channels.newOutputStream(channel));
        }
      }
      size = channel.size();
      digest = digestOf(fromStart());
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Reads the lines that the digest stands for, and fails if the file is changed meanwhile. */
  LineReader lines() throws IOException {
    return new LineReader(
        new FilterInputStream(fromStart()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            if (channel.size() != size
                || (modified != null && !modified.equals(Files.getLastModifiedTime(path)))) {
              throw new IOException(path + " has changed while it was being read");
            }
            return count;
          }
        });
  }

  private InputStream fromStart() throws IOException {
    return Channels.newInputStream(channel.position(0));
  }

  private static String digestOf(InputStream in) throws IOException {
    MessageDigest sha = sha256();
    byte[] buffer = new byte[1 << 20];
    for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
      sha.update(buffer, 0, count);
    }
    return HexFormat.of().formatHex(sha.digest());
  }

  static String digestOf(String text) {
    return HexFormat.of().formatHex(sha256().digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every JDK has SHA-256", e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
