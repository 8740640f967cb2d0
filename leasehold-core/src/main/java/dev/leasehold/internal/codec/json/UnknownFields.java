package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one stored value that this build does not know. They are found by comparing two
 * trees: what is <i>stored</i>, and what is <i>seen</i>, which is the stored value decoded and
 * encoded again. So custom serializers and any mapper's settings need no special case.
 */
final class UnknownFields {
  /** The seen tree. */
  final Node seen;

  /** The seen objects that have unknown fields, in an order that depends only on the bytes. */
  final List<Node> holders = new ArrayList<>();

  final List<Attachments.Attachment> attachments = new ArrayList<>();

  /** The name of a place where decoding drops something that no object can keep, if any. */
  @Nullable String dropped;

  private final JsonCodec<?> codec;
  private final byte[] bytes;

  /**
   * Compares stored bytes with their seen tree.
   *
   * @throws CodecException if an unknown field may be a known one under another name
   */
  UnknownFields(JsonCodec<?> codec, byte[] bytes, Node seen) throws IOException {
    this.codec = codec;
    this.bytes = bytes;
    this.seen = seen;
    compare(Node.parse(bytes), seen);
  }

  boolean isEmpty() {
    return holders.isEmpty() && dropped == null;
  }

  private void compare(Node stored, Node seen) {
    if (stored.kind == Node.Kind.OBJECT && seen.kind == Node.Kind.OBJECT) {
      compareFields(stored, seen);
    } else if (stored.kind == Node.Kind.ARRAY && seen.kind == Node.Kind.ARRAY) {
      compareElements(stored, seen);
    } else if (stored.kind == Node.Kind.OBJECT && seen.kind == Node.Kind.NULL) {
      dropped = stored.name;
    }
  }

  private void compareFields(Node stored, Node seen) {
    Members members = codec.members(seen.type());
    // A map's keys are data, unless a custom serializer has made the map to stand for an object.
    boolean map = seen.source instanceof Map && codec.model() != 0;
    List<Node> unknown = new ArrayList<>(0);
    for (Node field : stored.children) {
      String name = members.currentName(field.name);
      Node counterpart = seen.field(name);
      if (counterpart != null) {
        compare(field, counterpart);
      } else if (!map && !members.knows(name)) {
        unknown.add(field);
      }
    }
    if (!unknown.isEmpty()) {
      List<String> unset = unset(members, stored, seen, unknown);
      attachments.add(new Attachments.Attachment(bytes, holders.size(), unknown, unset));
      holders.add(seen);
    }
  }

  /**
   * A renamed field shows as one field too many and one too few. If the class leaves out empty
   * fields, a missing one is normal, and only a write that sets it is in doubt.
   */
  private static List<String> unset(Members members, Node stored, Node seen, List<Node> unknown) {
    Map<String, Members.Property> missing = new LinkedHashMap<>(members.readable);
    stored.children.forEach(field -> missing.remove(members.currentName(field.name)));
    List<String> unset = new ArrayList<>(0);
    missing.forEach(
        (name, property) -> {
          for (Node field : unknown) {
            if (couldBe(field, kindOf(property.type()))) {
              if (seen.field(name) != null) {
                throw perhapsRenamed(seen.type(), field.name, name);
              }
              unset.add(name);
              return;
            }
          }
        });
    return unset.isEmpty() ? List.of() : unset;
  }

  /** Returns the kind of JSON that a type takes, or null if it could be any. */
  private static Node.@Nullable Kind kindOf(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return Node.Kind.TRUTH;
    }
    if (type == String.class || type == char.class || type == UUID.class) {
      return Node.Kind.TEXT;
    }
    return type.isPrimitive() || Number.class.isAssignableFrom(type) ? Node.Kind.NUMBER : null;
  }

  private static boolean couldBe(Node field, Node.@Nullable Kind kind) {
    return kind == null
        || kind == field.kind
        || !field.isScalar()
        || field.kind == Node.Kind.NULL
        || (kind == Node.Kind.NUMBER && field.text.matches("-?[0-9.]+"));
  }

  static CodecException perhapsRenamed(Class<?> type, String stored, String known) {
    return new CodecException(
        String.format(
            "A stored %1$s has the unknown field '%2$s' and lacks '%3$s', which may be the same"
                + " field under another name. If so, put @JsonAlias(\"%2$s\") on '%3$s'. If '%2$s'"
                + " is no longer used, put @Retired(\"%2$s\") on the class",
            type.getName(), stored, known),
        null);
  }

  /** Decoding may reorder elements, as a hash set does, or leave some out, so they are paired. */
  private void compareElements(Node stored, Node seen) {
    List<Node> unpaired = new ArrayList<>();
    Set<Node> taken = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<String> keyNames = scalarsThatAllHave(stored, seen);
    Map<Long, Collection<Node>> byKey = new HashMap<>();
    for (Node element : seen.children) {
      if (!element.isScalar()) {
        byKey.computeIfAbsent(key(element, keyNames), unused -> new ArrayDeque<>()).add(element);
      }
    }
    Node[] pairs = new Node[stored.children.size()];
    for (int i = 0; i < pairs.length; i++) {
      Node element = stored.children.get(i);
      if (!element.isScalar()) {
        Iterator<Node> alike = byKey.getOrDefault(key(element, keyNames), List.of()).iterator();
        while (pairs[i] == null && alike.hasNext()) {
          Node candidate = alike.next();
          if (agree(element, candidate)) {
            alike.remove();
            pairs[i] = candidate;
            taken.add(candidate);
          }
        }
      }
    }
    boolean inOrder = pairs.length == seen.children.size() && keepsOrder(seen, pairs);
    for (int i = 0; i < pairs.length; i++) {
      Node element = stored.children.get(i);
      if (pairs[i] != null) {
        compare(element, pairs[i]);
      } else if (inOrder && !taken.contains(seen.children.get(i))) {
        // A constructor has changed the element's own fields.
        compare(element, seen.children.get(i));
      } else if (!element.isScalar()) {
        unpaired.add(element);
      }
    }
    if (!unpaired.isEmpty() && !seen.children.isEmpty()) {
      Set<String> seenNames = new HashSet<>();
      Set<String> storedNames = new HashSet<>();
      addNames(seen, seenNames);
      unpaired.forEach(element -> addNames(element, storedNames));
      if (!storedNames.stream().allMatch(name -> isKnownIn(seen, seenNames, name))) {
        dropped = stored.name;
      }
    }
  }

  private boolean isKnownIn(Node array, Set<String> seenNames, String name) {
    Members members = codec.members(array.children.get(0).type());
    return seenNames.contains(name) || members.knows(members.currentName(name));
  }

  private static boolean keepsOrder(Node seen, Node[] pairs) {
    for (int i = 0; i < pairs.length; i++) {
      if (pairs[i] != null && pairs[i] != seen.children.get(i)) {
        return false;
      }
    }
    return pairs.length == 1 || !(seen.source instanceof SortedSet || seen.type() == HashSet.class);
  }

  private static void addNames(Node node, Set<String> names) {
    for (Node child : node.children) {
      names.add(child.name);
      addNames(child, names);
    }
    names.remove("");
  }

  private static Set<String> scalarsThatAllHave(Node stored, Node seen) {
    Set<String> names = null;
    for (Node array : List.of(seen, stored)) {
      for (Node element : array.children) {
        if (element.kind != Node.Kind.OBJECT) {
          continue;
        }
        if (names == null) {
          names = new HashSet<>();
          for (Node field : element.children) {
            names.add(field.name);
          }
        }
        names.removeIf(name -> !isScalar(element, name));
      }
    }
    return names == null ? Set.of() : names;
  }

  private static boolean isScalar(Node object, String name) {
    Node field = object.field(name);
    return field != null && field.isScalar();
  }

  private static long key(Node element, Set<String> names) {
    long sum = 0;
    for (Node field : element.children) {
      if (names.contains(field.name)) {
        sum += Digest.mix(field.name.hashCode(), field.text.hashCode());
      }
    }
    return sum;
  }

  /** Whether the two are the same wherever both have something. */
  private static boolean agree(Node stored, Node seen) {
    if (stored.kind != seen.kind || !stored.text.equals(seen.text)) {
      return false;
    }
    if (stored.kind == Node.Kind.ARRAY && stored.children.size() != seen.children.size()) {
      return false;
    }
    for (int i = 0; i < seen.children.size(); i++) {
      Node child = seen.children.get(i);
      if (seen.source instanceof Set) {
        if (!agree(stored.children.get(i), child)
            && stored.children.stream().noneMatch(element -> agree(element, child))) {
          return false;
        }
        continue;
      }
      Node other = seen.kind == Node.Kind.ARRAY ? stored.children.get(i) : stored.field(child.name);
      if (other != null && !agree(other, child)) {
        return false;
      }
    }
    return true;
  }
}
