package dev.leasehold.internal.index;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.wire.Buffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the sort keys of a table's indexes from a stored value. It reads the JSON once for all of
 * them, and only as far as it must. One thread at a time may use it.
 */
public final class EntryMaker {
  /** A longer number counts as missing, since the time to parse one grows with the square. */
  private static final int LONGEST_NUMBER = 1000;

  private final List<Definition> indexes;
  private final Place root = new Place();

  /** For each index and field, the numbers of the places that it may be in. */
  private final int[][][] places;

  private final Buffer found = new Buffer(256);

  /** Where each place's value starts and ends in {@link #found}. Both are 0 if it has none. */
  private final int[] starts;

  private final int[] ends;
  private int placeCount;
  private int missing;
  private long expiresMillis;

  /** A member of the JSON that is indexed, or that holds some which are. */
  private static final class Place {
    final Map<String, Place> members = new HashMap<>();
    int number = -1;
  }

  public EntryMaker(List<Definition> indexes) {
    this.indexes = indexes;
    places =
        indexes.stream()
            .map(
                index ->
                    index.fields().stream()
                        .map(field -> field.paths().stream().mapToInt(this::numberOf).toArray())
                        .toArray(int[][]::new))
            .toArray(int[][][]::new);
    starts = new int[placeCount];
    ends = new int[placeCount];
  }

  private int numberOf(List<String> path) {
    Place place = root;
    for (String name : path) {
      place = place.members.computeIfAbsent(name, unused -> new Place());
    }
    if (place.number < 0) {
      place.number = placeCount++;
    }
    return place.number;
  }

  /** Returns an entry, which is its sort key and then its key's name. */
  public static byte[] join(byte[] sortKey, byte[] name) {
    byte[] entry = Arrays.copyOf(sortKey, sortKey.length + name.length);
    System.arraycopy(name, 0, entry, sortKey.length, name.length);
    return entry;
  }

  /** Takes up a value, whose {@link #sortKey}s can then be had. Any bytes will do, or none. */
  public EntryMaker read(byte @Nullable [] stored) {
    Arrays.fill(ends, 0);
    found.clear();
    missing = placeCount;
    expiresMillis = ExpiryHeader.millis(stored);
    if (stored != null) {
      int start = ExpiryHeader.lengthIn(stored);
      try (JsonParser json = JsonCodec.FACTORY.createParser(stored, start, stored.length - start)) {
        if (json.nextToken() == JsonToken.START_OBJECT) {
          readObject(json, root);
        }
      } catch (IOException | NumberFormatException notJson) {
        // What came before counts, as it would have if no later field had been looked for.
      }
    }
    return this;
  }

  private void readObject(JsonParser json, Place object) throws IOException {
    for (String name; missing > 0 && (name = json.nextFieldName()) != null; ) {
      Place place = object.members.get(name);
      JsonToken token = json.nextToken();
      if (place == null || token == JsonToken.START_ARRAY) {
        json.skipChildren();
      } else if (token == JsonToken.START_OBJECT) {
        readObject(json, place);
      } else if (place.number >= 0 && ends[place.number] == 0 && isSortable(json, token)) {
        starts[place.number] = found.writerIndex();
        putValue(json, token);
        ends[place.number] = found.writerIndex();
        missing--;
      }
    }
  }

  private static boolean isSortable(JsonParser json, JsonToken token) throws IOException {
    return token.isNumeric()
        ? json.getTextLength() <= LONGEST_NUMBER
        : token != JsonToken.VALUE_NULL;
  }

  private void putValue(JsonParser json, JsonToken token) throws IOException {
    if (token == JsonToken.VALUE_STRING) {
      SortKeys.putText(found, json.getText());
    } else if (token.isBoolean()) {
      SortKeys.putBoolean(found, token == JsonToken.VALUE_TRUE);
    } else if (token == JsonToken.VALUE_NUMBER_INT
        && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      SortKeys.putNumber(found, json.getLongValue());
    } else {
      SortKeys.putNumber(found, json.getDecimalValue());
    }
  }

  /** Returns the last value's sort key in one of the indexes, or null if it is not in that one. */
  public byte @Nullable [] sortKey(int index) {
    int length = 0;
    for (int[] field : places[index]) {
      int place = firstFound(field);
      if (place < 0) {
        return null;
      }
      length += ends[place] - starts[place];
    }
    byte[] key = new byte[length];
    for (int field = 0, at = 0; at < length; field++) {
      int place = firstFound(places[index][field]);
      int bytes = ends[place] - starts[place];
      System.arraycopy(found.array(), starts[place], key, at, bytes);
      if (indexes.get(index).fields().get(field).descends()) {
        SortKeys.invert(key, at, at + bytes);
      }
      at += bytes;
    }
    return key;
  }

  /** Returns the last value's whole entry, or null as {@link #sortKey} does. */
  public byte @Nullable [] entry(int index, byte[] name) {
    byte[] sortKey = sortKey(index);
    return sortKey == null ? null : join(sortKey, name);
  }

  /** Returns when the last value expires, or 0 if it does not. */
  public long expiresMillis() {
    return expiresMillis == ExpiryHeader.NEVER ? 0 : expiresMillis;
  }

  private int firstFound(int[] field) {
    for (int place : field) {
      if (ends[place] > 0) {
        return place;
      }
    }
    return -1;
  }
}
