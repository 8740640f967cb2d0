package dev.leasehold.internal.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The words of texts, and the elements of arrays of primitives, that all decodings of one stored
 * value have in the same places. They show state that shares a text or an array with noise.
 */
public final class SteadyPieces {
  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("\\b", Pattern.UNICODE_CHARACTER_CLASS);

  /** Its place counts from 1 at the start and from -1 at the end. That of a length is 0. */
  private record Piece(int place, Object content) {}

  private final Function<Class<?>, Field[]> fields;
  private final Map<Piece, Integer> steady;

  /** The texts and arrays that two decodings have alike. Those have been compared whole. */
  private final Set<List<?>> whole;

  public SteadyPieces(Object first, Object second, Function<Class<?>, Field[]> fields) {
    this.fields = fields;
    whole = new HashSet<>(partsOf(first));
    whole.retainAll(new HashSet<>(partsOf(second)));
    steady = piecesOf(first);
    keepThoseOf(second);
  }

  /** Forgets those that another decoding lacks. */
  public void keepThoseOf(Object decoding) {
    Map<Piece, Integer> its = piecesOf(decoding);
    steady.replaceAll((piece, count) -> Math.min(count, its.getOrDefault(piece, 0)));
  }

  public boolean areAllIn(Object value) {
    Map<Piece, Integer> its = piecesOf(value);
    return steady.entrySet().stream()
        .allMatch(each -> its.getOrDefault(each.getKey(), 0) >= each.getValue());
  }

  private Map<Piece, Integer> piecesOf(Object value) {
    Map<Piece, Integer> counts = new HashMap<>();
    for (List<?> pieces : partsOf(value)) {
      if (!whole.contains(pieces)) {
        counts.merge(new Piece(0, pieces.size()), 1, Integer::sum);
        for (int i = 0; i < pieces.size(); i++) {
          counts.merge(new Piece(i + 1, pieces.get(i)), 1, Integer::sum);
          counts.merge(new Piece(i - pieces.size(), pieces.get(i)), 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  private List<List<?>> partsOf(Object value) {
    List<List<?>> parts = new ArrayList<>();
    Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> left = new ArrayList<>(List.of(value));
    while (!left.isEmpty()) {
      Object next = left.remove(left.size() - 1);
      if (next instanceof CharSequence text) {
        parts.add(List.of(BETWEEN_WORDS.split(text)));
      } else if (next != null && next.getClass().isArray() && !(next instanceof Object[])) {
        parts.add(asList(next));
      } else if (next != null && met.add(next)) {
        switch (Structure.of(next.getClass()).kind) {
          case SCALAR, OPAQUE -> {}
          case OBJECT ->
              Stream.of(fields.apply(next.getClass()))
                  .forEach(field -> left.add(Structure.read(field, next)));
          default -> left.addAll(Structure.parts(next));
        }
      }
    }
    return parts;
  }

  private static List<Object> asList(Object array) {
    return new AbstractList<>() {
      @Override
      public Object get(int index) {
        return Array.get(array, index);
      }

      @Override
      public int size() {
        return Array.getLength(array);
      }
    };
  }
}
