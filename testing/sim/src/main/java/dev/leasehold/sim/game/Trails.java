package dev.leasehold.sim.game;

import dev.leasehold.Codec;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.sim.world.Mishaps;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values of the simulated game. A trail lists the requests that wrote a key since it was last
 * replaced or deleted, so any value shows where it came from.
 */
public final class Trails {
  /** The same bytes under each kind of codec that members treat differently. */
  static final List<Codec<int[]>> CODECS =
      List.of(
          new TrailCodec(true, false), new TrailCodec(false, false), new TrailCodec(true, true));

  /** A value that a request with this number or a higher one wrote last may be padded. */
  public static final int FIRST_BULKY_REQUEST = 10_000;

  /** Past the sizes at which members treat results, loans and receipts differently. */
  private static final int[] PADDING_BYTES = {0, 0, 0, 0, 20 << 10, 20 << 10, 70 << 10, 300 << 10};

  /** Each run has a thread to itself. */
  private static final ThreadLocal<Boolean> WRITES_JSON = ThreadLocal.withInitial(() -> false);

  private Trails() {}

  /** Has this thread's run store a trail as JSON with its length and its head, for indexes. */
  public static void writeJson(boolean json) {
    WRITES_JSON.set(json);
  }

  /** Returns the last request that wrote the trail, or 0 if the key is absent. */
  public static int head(int @Nullable [] trail) {
    return trail == null ? 0 : trail[trail.length - 1];
  }

  public static int @Nullable [] decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return null;
    }
    String text = new String(ExpiryHeader.strip(bytes), StandardCharsets.US_ASCII).strip();
    return parse(
        text.startsWith("{") ? text.substring(text.indexOf('[') + 1, text.indexOf(']')) : text);
  }

  static int[] extend(int @Nullable [] trail, int request) {
    int[] longer = trail == null ? new int[1] : Arrays.copyOf(trail, trail.length + 1);
    longer[longer.length - 1] = request;
    return longer;
  }

  public static String print(int @Nullable [] trail) {
    if (trail == null) {
      return "-";
    }
    StringBuilder text = new StringBuilder();
    for (int request : trail) {
      text.append(text.isEmpty() ? "" : ",").append(request);
    }
    return text.toString();
  }

  public static int @Nullable [] parse(String text) {
    if (text.equals("-")) {
      return null;
    }
    String[] parts = text.split(",", -1);
    int[] trail = new int[parts.length];
    Arrays.setAll(trail, i -> Integer.parseInt(parts[i]));
    return trail;
  }

  private record TrailCodec(boolean shared, boolean keepsUnknownFields) implements Codec<int[]> {
    @Override
    public boolean isImmutable(int[] decoded) {
      return shared;
    }

    @Override
    public byte[] encode(int[] trail) {
      Mishaps.reach(Mishaps.Point.CODEC);
      int padding =
          head(trail) < FIRST_BULKY_REQUEST ? 0 : PADDING_BYTES[head(trail) % PADDING_BYTES.length];
      String text =
          WRITES_JSON.get()
              ? "{\"trail\":["
                  + print(trail)
                  + "],\"length\":"
                  + trail.length
                  + ",\"head\":"
                  + head(trail)
                  + "}"
              : print(trail);
      return (text + " ".repeat(padding)).getBytes(StandardCharsets.US_ASCII);
    }

    @Override
    public int[] decode(byte[] bytes) {
      Mishaps.reach(Mishaps.Point.CODEC);
      return Objects.requireNonNull(Trails.decode(bytes));
    }
  }
}
