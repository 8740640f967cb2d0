package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Places the unknown fields of one write's inputs in its outputs, or fails the write.
 *
 * <p>They follow the very object that had them, its key if it was a whole value, or its {@code
 * Identity}. Any other output object is a new thing, unless it may be an input that has been
 * rebuilt. Then either answer might be wrong, and so there is none.
 */
public final class FieldCarrier {
  private static final int ARGUMENT = -1;
  private static final int RESULT = -2;

  /** Where the value that replaces a key's came from. */
  public enum Origin {
    /** It is a new value for its own key. */
    OWN,
    /** It is the very value that was read from another key. */
    MOVED,
    /** It is built more from another key's value than from its own, and so may be either. */
    MIXED
  }

  /** The inputs that have unknown fields. */
  private final Map<UnknownFields.Source, Occurrence> holders = new LinkedHashMap<>();

  private final List<Occurrence> plainInputs = new ArrayList<>();
  private final Map<Integer, Origin> origins = new HashMap<>();
  private final List<Occurrence> outputs = new ArrayList<>();
  private boolean argumentMustSurvive;

  /** Adds the value that a key held. One that is not replaced keeps all of its objects. */
  public void stored(int cell, JsonCodec<?> codec, byte[] bytes, boolean replaced) {
    RoundTrip stored = codec.inspect(bytes);
    IdentityHashMap<Node, UnknownFields> unknown = stored.unknownFields(bytes);
    for (Occurrence input : Occurrence.allOf(codec, stored.seen, cell)) {
      input.unknown = unknown.get(input.node);
      input.survives = !replaced;
      if (input.unknown == null) {
        plainInputs.add(input);
      } else {
        holders.put(input.unknown.source(), input);
      }
    }
  }

  /**
   * Adds the argument.
   *
   * @param mustSurvive its sender may know the unknown fields, and mean something by them
   */
  public void argument(JsonCodec<?> codec, byte[] bytes, boolean mustSurvive) {
    stored(ARGUMENT, codec, bytes, true);
    argumentMustSurvive = mustSurvive;
  }

  /** Adds a key's new value. Ask for its JSON once, after {@link #resolve}. */
  public Supplier<byte[]> replacement(int cell, JsonCodec<?> codec, Object value, Origin origin) {
    Node tree = codec.writing(() -> codec.trace(value).tree());
    IdentityHashMap<Node, Occurrence> occurrences = new IdentityHashMap<>();
    for (Occurrence output : Occurrence.allOf(codec, tree, cell)) {
      outputs.add(output);
      occurrences.put(output.node, output);
    }
    origins.put(cell, origin);
    return () -> {
      tree.withUnknownFields(
          node -> occurrences.containsKey(node) ? occurrences.get(node).unknown : null);
      Map<String, Long> ids = tree.objectIds(codec.binding.idNames);
      for (Occurrence output : occurrences.values()) {
        UnknownFields kept = output.unknown;
        if (kept != null && kept.referents() != UnknownFields.referents(kept.fields(), ids)) {
          throw kept.doubt();
        }
      }
      return tree.toBytes();
    };
  }

  /** Adds the result. It may show an object that a key keeps too. */
  public Supplier<byte[]> result(JsonCodec<?> codec, Object value) {
    return replacement(RESULT, codec, value, Origin.MOVED);
  }

  /**
   * Gives each output object its unknown fields.
   *
   * @throws CodecException if some unknown field has no sure place
   */
  public void resolve() {
    followObjects();
    outputs.stream().filter(output -> output.root).forEach(this::keepWithKey);
    followIdentities();
    IdentityHashMap<@Nullable Object, UnknownFields> placed = new IdentityHashMap<>();
    outputs.stream()
        .filter(output -> output.unknown != null && output.node.source != null)
        .forEach(output -> placed.put(output.node.source, output.unknown));
    for (Occurrence output : outputs) {
      if (output.unknown == null && output.cell == RESULT) {
        output.unknown = placed.get(output.node.source);
      }
      if (output.unknown == null) {
        checkHeld(output);
      }
    }
    refuseDoubt();
  }

  /** An object from an earlier read, such as the one before a put, stands for its stored twin. */
  private void followObjects() {
    List<Occurrence> copies = new ArrayList<>();
    for (Occurrence output : outputs) {
      output.unknown = Attachments.OBJECTS.of(output.node.source);
      Occurrence input = output.unknown == null ? null : holders.get(output.unknown.source());
      if (input != null) {
        succeed(input, output);
      } else if (output.unknown != null) {
        copies.add(output);
      }
    }
    Map<Occurrence.@Nullable Mark, List<Occurrence>> gone =
        copies.isEmpty() ? Map.of() : goneBy(Occurrence::allContents);
    for (Occurrence copy : copies) {
      List<Occurrence> twins = gone.getOrDefault(copy.allContents(), List.of());
      if (!twins.isEmpty()) {
        succeed(twins.remove(twins.size() - 1), copy);
      }
    }
  }

  private void keepWithKey(Occurrence output) {
    Origin origin = origins.get(output.cell);
    if (output.unknown != null || origin == Origin.MOVED || output.bound.hasNamedIdentity()) {
      return;
    }
    for (Occurrence input : holders.values()) {
      if (input.root && input.type() == output.type()) {
        if (origin == Origin.MIXED || (input.cell == output.cell && input.survives)) {
          throw doubt(input);
        }
        if (input.cell == output.cell) {
          succeed(input, output);
        }
      }
    }
  }

  private void followIdentities() {
    Map<Occurrence.@Nullable Mark, List<Occurrence>> gone = goneBy(input -> input.identity);
    gone.remove(null);
    for (Occurrence plain : plainInputs) {
      gone.getOrDefault(plain.identity, new ArrayList<>()).add(plain);
    }
    for (Occurrence output : outputs) {
      List<Occurrence> same = output.unknown == null ? gone.get(output.identity) : null;
      if (same != null) {
        if (same.stream().map(Occurrence::allContents).distinct().count() > 1) {
          throw doubt(same.get(0));
        }
        succeed(same.get(0), output);
      }
    }
  }

  /**
   * An object that holds the very string or list of one with unknown fields was built from it,
   * perhaps in an earlier call. That does not say whether it is the same thing.
   */
  private void checkHeld(Occurrence output) {
    for (Object held : output.bound.held(output.node.source)) {
      UnknownFields model = Attachments.HELD.of(held);
      if (model == null || !model.type().equals(output.type().getName())) {
        continue;
      }
      if (output.bound.hasNamedIdentity()) {
        if (model.identity() == output.bound.identityOf(output.node)) {
          output.unknown = model;
        }
      } else if (output.identity == null && !(output.root && model.root())) {
        throw model.doubt();
      }
    }
  }

  /** Fails if an input with unknown fields is gone, and an output of its class may be it. */
  private void refuseDoubt() {
    Map<Class<?>, Occurrence> gone = new HashMap<>();
    Map<Occurrence.Mark, Integer> explained = new HashMap<>();
    plainInputs.forEach(plain -> explained.merge(plain.contents(), 1, Integer::sum));
    for (Occurrence input : holders.values()) {
      if (!input.survives && input.cell == ARGUMENT && argumentMustSurvive) {
        throw doubt(input);
      }
      if (!input.survives && !input.bound.hasNamedIdentity()) {
        gone.put(input.type(), input);
        explained.remove(input.contents());
      }
    }
    for (Occurrence output : outputs) {
      Occurrence input = gone.get(output.type());
      if (input != null
          && output.unknown == null
          && explained.merge(output.contents(), -1, Integer::sum) < 0) {
        throw doubt(input);
      }
    }
  }

  private Map<Occurrence.@Nullable Mark, List<Occurrence>> goneBy(
      Function<Occurrence, Occurrence.@Nullable Mark> mark) {
    Map<Occurrence.@Nullable Mark, List<Occurrence>> gone = new HashMap<>();
    for (Occurrence input : holders.values()) {
      if (!input.survives) {
        gone.computeIfAbsent(mark.apply(input), unused -> new ArrayList<>()).add(input);
      }
    }
    return gone;
  }

  /** To be shown in the result keeps an argument's fields, but not those of a key's object. */
  private static void succeed(Occurrence input, Occurrence output) {
    input.survives |= output.cell != RESULT || input.cell == ARGUMENT;
    output.unknown = input.unknown;
  }

  private static CodecException doubt(Occurrence input) {
    return Objects.requireNonNull(input.unknown).doubt();
  }
}
