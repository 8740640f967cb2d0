package dev.leasehold.server.inspect;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads lines as bytes, so that a bad one spoils no other. */
final class LineReader {
  /** Room for the largest value with every byte escaped. A longer line is cut to one byte more. */
  static final int MOST_BYTES = 25 << 20;

  private final InputStream in;
  private final byte[] buffer = new byte[1 << 20];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int start;
  private int end;
  private long number;

  LineReader(InputStream in) {
    this.in = in;
  }

  /** Returns the number of the line that was read last, from 1. */
  long number() {
    return number;
  }

  /** Returns the next line without its line feed, or null at the end. */
  byte @Nullable [] next() throws IOException {
    line.reset();
    number++;
    while (start < end || fill()) {
      int stop = start;
      while (stop < end && buffer[stop] != '\n') {
        stop++;
      }
      line.write(buffer, start, Math.min(stop - start, MOST_BYTES + 1 - line.size()));
      boolean whole = stop < end;
      start = stop + (whole ? 1 : 0);
      if (whole) {
        return line.toByteArray();
      }
    }
    return line.size() == 0 ? null : line.toByteArray();
  }

  private boolean fill() throws IOException {
    start = 0;
    end = Math.max(0, in.read(buffer));
    return end > 0;
  }
}
