package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out whether a class keeps a stored array or text as a set, though it writes a list or joins
 * the elements. Their order may differ in each process, so it cannot be given back.
 */
final class SetProbe {
  private static final Pattern BRACKETED =
      Pattern.compile("([\\[({])(.*)([\\])}])", Pattern.DOTALL);
  private static final Pattern SEPARATOR = Pattern.compile("[\\p{Punct}\\s] ?");

  private final JsonCodec<?> codec;
  private final Node stored;
  private final Node seen;

  /**
   * For each seen array and text, the class and the field that it is in, and how deep it is there.
   */
  private final Map<Node, String> places = new HashMap<>();

  /** A probe decodes the whole value, so the arrays of one place share their answer. */
  private final Map<String, Boolean> answers = new HashMap<>();

  /** Takes a stored tree, and the tree of its decoding. */
  SetProbe(JsonCodec<?> codec, Node stored, Node seen) {
    this.codec = codec;
    this.stored = stored;
    this.seen = seen;
  }

  /** Takes a stored array of several elements, and what decoding has made of it. */
  boolean isSet(Node array, Node decoded) {
    return answers.computeIfAbsent(
        placeOf(decoded), unused -> dropsRepeats(array, array.children, array::holding, node -> 1));
  }

  /** Whether a stored text and its decoding are the elements of a set, joined in two orders. */
  boolean isJoinedSet(Node text, Node decoded) {
    if (text.kind != Node.Kind.TEXT
        || decoded.kind != Node.Kind.TEXT
        || text.text.length() != decoded.text.length()) {
      return false;
    }
    Matcher brackets = BRACKETED.matcher(text.text);
    return isJoinedSet(text, decoded, "", "")
        || (brackets.matches() && isJoinedSet(text, decoded, brackets.group(1), brackets.group(3)));
  }

  private boolean isJoinedSet(Node text, Node decoded, String open, String close) {
    if (!decoded.text.startsWith(open) || !decoded.text.endsWith(close)) {
      return false;
    }
    int end = text.text.length() - close.length();
    String before = text.text.substring(open.length(), end);
    String after = decoded.text.substring(open.length(), end);
    for (String separator :
        SEPARATOR.matcher(before).results().map(MatchResult::group).distinct().toList()) {
      List<String> elements = sortedParts(before, separator);
      if (elements.equals(sortedParts(after, separator))
          && answers.computeIfAbsent(
              placeOf(decoded) + open + separator,
              unused ->
                  dropsRepeats(
                      text,
                      elements,
                      some -> text.saying(open + String.join(separator, some) + close),
                      node -> sortedParts(node.text, separator).size()))) {
        return true;
      }
    }
    return false;
  }

  private static List<String> sortedParts(String text, String separator) {
    return Stream.of(text.split(Pattern.quote(separator), -1)).sorted().toList();
  }

  private String placeOf(Node decoded) {
    if (places.isEmpty()) {
      addPlaces(seen, "");
    }
    return Objects.requireNonNull(places.get(decoded));
  }

  private void addPlaces(Node node, String place) {
    places.put(node, place);
    boolean fields = node.kind == Node.Kind.OBJECT && !(node.source instanceof Map);
    for (Node child : node.children) {
      if (!child.isScalar() || child.kind == Node.Kind.TEXT) {
        addPlaces(child, fields ? node.type().getName() + "." + child.name : place + "[]");
      }
    }
  }

  /** Decodes the value with one element in a node's place, with that one twice, and with two. */
  private <E> boolean dropsRepeats(
      Node place, List<E> all, Function<List<E>, Node> joining, ToIntFunction<Node> weight) {
    try {
      long once = weightWith(place, joining.apply(all.subList(0, 1)), weight);
      return weightWith(place, joining.apply(List.of(all.get(0), all.get(0))), weight) == once
          && weightWith(place, joining.apply(all.subList(0, 2)), weight) > once;
    } catch (IOException | IllegalArgumentException notDecoded) {
      return false;
    }
  }

  private long weightWith(Node place, Node probe, ToIntFunction<Node> weight) throws IOException {
    Object value = codec.binding.read(stored.replacing(place, probe).toBytes()).value();
    return value == null ? 0 : codec.trace(value).tree().all().mapToInt(weight).sum();
  }
}
