package dev.leasehold.internal.index;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.wire.Buffer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
  /** The member under which a declared version's mark may have put the whole value. */
  private static final String WRAPPED = "@leasehold.value";

  /** The depth of a search that has met something in its way, such as a null. */
  private static final int BARRED = -1;

  private final Place root = new Place(0);
  private final Map<Route, Search> byRoute = new HashMap<>();
  private final Search[] searches;

  /** For each index, where each of its fields comes from. */
  private final Sources[][] sources;

  private final Buffer found = new Buffer(256);
  private final Buffer key = new Buffer(256);
  private int missing;
  private long expiresMillis;

  /** A member of the JSON that is indexed, or that holds some which are. */
  private static final class Place {
    final Map<String, Place> members = new HashMap<>();
    final List<Search> searches = new ArrayList<>();
    final int depth;

    Place(int depth) {
      this.depth = depth;
    }
  }

  /** A path with all the names that each step may have, and how to read what it leads to. */
  private record Route(
      List<List<String>> steps, FieldType type, Map<String, String> synonyms, boolean unwraps) {}

  /** What the last value has on one route. */
  private static final class Search {
    final Route route;

    /** Where its value starts and ends in {@link #found}. The end is 0 if it has none. */
    int start;

    int end;

    /** How many of its steps have led to an object, or {@link #BARRED}. */
    int depth;

    Search(Route route) {
      this.route = route;
    }
  }

  /** What a field is filed under if a search ends at some depth, in an object of some subtypes. */
  private record Fallback(Search search, int depth, Map<Search, byte[]> typeIds, byte[] bytes) {}

  private record Sources(Search[] searches, List<Fallback> fallbacks, boolean descends) {}

  public EntryMaker(List<Definition> indexes) {
    sources =
        indexes.stream()
            .map(
                index ->
                    index.fields().stream()
                        .map(field -> sourcesOf(field, index.isTyped()))
                        .toArray(Sources[]::new))
            .toArray(Sources[][]::new);
    searches = byRoute.values().toArray(Search[]::new);
  }

  private Sources sourcesOf(Definition.Field field, boolean unwraps) {
    Filing filing = field.filing();
    Search[] own = new Search[field.paths().size()];
    for (int i = 0; i < own.length; i++) {
      List<List<String>> steps = filing.stepsOf(i, field.paths().get(i));
      own[i] = searchOn(new Route(steps, filing.type(), filing.synonyms(), unwraps));
    }
    List<Fallback> fallbacks = new ArrayList<>();
    filing
        .defaults()
        .forEach(
            (gap, text) -> {
              Search search = own[gap.path()];
              byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
              fallbacks.add(new Fallback(search, gap.depth(), typeIdsOf(gap, search), bytes));
            });
    return new Sources(own, fallbacks, field.descends());
  }

  private Map<Search, byte[]> typeIdsOf(Filing.Gap gap, Search search) {
    Map<Search, byte[]> ids = new HashMap<>();
    for (Filing.Subtype subtype : gap.subtypes()) {
      List<List<String>> steps = new ArrayList<>(search.route.steps.subList(0, subtype.depth()));
      steps.add(List.of(subtype.property()));
      Buffer id = new Buffer(Long.BYTES);
      SortKeys.putPlainText(id, subtype.id());
      ids.put(searchOn(new Route(steps, FieldType.TEXT, Map.of(), true)), id.toArray());
    }
    return ids;
  }

  private Search searchOn(Route route) {
    Search search = byRoute.get(route);
    if (search == null) {
      search = new Search(route);
      byRoute.put(route, search);
      lay(search, root);
      if (route.unwraps) {
        Place wrapped = root.members.computeIfAbsent(WRAPPED, unused -> new Place(0));
        wrapped.searches.add(search);
        lay(search, wrapped);
      }
    }
    return search;
  }

  private static void lay(Search search, Place from) {
    if (from.depth < search.route.steps.size()) {
      for (String name : search.route.steps.get(from.depth)) {
        Place place = from.members.computeIfAbsent(name, unused -> new Place(from.depth + 1));
        place.searches.add(search);
        lay(search, place);
      }
    }
  }

  /** Returns an entry, which is its sort key and then its key's name. */
  public static byte[] join(byte[] sortKey, byte[] name) {
    byte[] entry = Arrays.copyOf(sortKey, sortKey.length + name.length);
    System.arraycopy(name, 0, entry, sortKey.length, name.length);
    return entry;
  }

  /** Takes up a value, whose {@link #sortKey}s can then be had. Any bytes will do, or none. */
  public EntryMaker read(byte @Nullable [] stored) {
    found.clear();
    beginAt(BARRED);
    expiresMillis = ExpiryHeader.millis(stored);
    if (stored != null) {
      int start = ExpiryHeader.lengthIn(stored);
      try (JsonParser json = JsonCodec.FACTORY.createParser(stored, start, stored.length - start)) {
        if (json.nextToken() == JsonToken.START_OBJECT) {
          beginAt(0);
          readObject(json, root);
        }
      } catch (IOException | NumberFormatException notJson) {
        // What came before counts, as it would have if no later field had been looked for.
      }
    }
    return this;
  }

  private void beginAt(int depth) {
    missing = searches.length;
    for (Search search : searches) {
      search.end = 0;
      search.depth = depth;
    }
  }

  private void readObject(JsonParser json, Place object) throws IOException {
    for (String name; missing > 0 && (name = json.nextFieldName()) != null; ) {
      Place place = object.members.get(name);
      JsonToken token = json.nextToken();
      for (int i = 0; place != null && i < place.searches.size(); i++) {
        meet(place.searches.get(i), place.depth, json, token);
      }
      if (place != null && token == JsonToken.START_OBJECT) {
        readObject(json, place);
      } else {
        json.skipChildren();
      }
    }
  }

  private void meet(Search search, int depth, JsonParser json, JsonToken token) throws IOException {
    boolean isLast = depth == search.route.steps.size();
    search.depth = !isLast && token == JsonToken.START_OBJECT ? depth : BARRED;
    int start = found.writerIndex();
    if (isLast && search.end == 0 && putValue(search.route, json, token)) {
      search.start = start;
      search.end = found.writerIndex();
      missing--;
    }
  }

  private boolean putValue(Route route, JsonParser json, JsonToken token) throws IOException {
    if (token.isStructStart()
        || token == JsonToken.VALUE_NULL
        || (token.isNumeric() && json.getTextLength() > FieldType.LONGEST_NUMBER)) {
      return false;
    } else if (token == JsonToken.VALUE_STRING || route.type == FieldType.TEXT) {
      String text = json.getText();
      return route.type.put(
          found, route.synonyms.isEmpty() ? text : route.synonyms.getOrDefault(text, text));
    } else if (token.isBoolean()) {
      SortKeys.putBoolean(found, token == JsonToken.VALUE_TRUE);
    } else if (token == JsonToken.VALUE_NUMBER_INT
        && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      route.type.put(found, json.getLongValue());
    } else {
      route.type.put(found, json.getDecimalValue());
    }
    return true;
  }

  /** Returns the last value's sort key in one of the indexes, or null if it is not in that one. */
  public byte @Nullable [] sortKey(int index) {
    key.clear();
    for (Sources field : sources[index]) {
      int start = key.writerIndex();
      if (!putField(field)) {
        return null;
      } else if (field.descends) {
        SortKeys.invert(key.array(), start, key.writerIndex());
      }
    }
    return key.toArray();
  }

  private boolean putField(Sources field) {
    for (Search search : field.searches) {
      if (search.end > 0) {
        key.writeBytes(found.array(), search.start, search.end - search.start);
        return true;
      }
    }
    Search placeless = null;
    for (Fallback fallback : field.fallbacks) {
      if (fallback.search.depth == fallback.depth
          && !fallback.search.equals(placeless)
          && fallback.typeIds.entrySet().stream().allMatch(id -> has(id.getKey(), id.getValue()))) {
        if (fallback.bytes.length > 0) {
          key.writeBytes(fallback.bytes);
          return true;
        }
        placeless = fallback.search;
      }
    }
    return false;
  }

  private boolean has(Search search, byte[] bytes) {
    return search.end > 0
        && Arrays.equals(found.array(), search.start, search.end, bytes, 0, bytes.length);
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
}
