package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The objects that one write starts from: those of its keys and of its argument. */
final class Inputs {
  /** Names an input object. Arrays are equal only to themselves, which is what is wanted. */
  record Source(byte[] stored, int index) {}

  /** Those that have unknown fields. */
  final Map<Source, Spot> holders = new LinkedHashMap<>();

  /** How many of the others there are with given contents. */
  final Map<Spot.Contents, Integer> plainInputs = new HashMap<>();

  final Map<Integer, Spot> roots = new HashMap<>();

  void add(int cell, JsonCodec<?> codec, byte[] bytes, boolean replaced) {
    UnknownFields unknown = codec.inspect(bytes);
    if (unknown.dropped != null && replaced) {
      throw new CodecException(
          "A newer build stored something in '" + unknown.dropped + "' that this one would drop",
          null);
    }
    IdentityHashMap<Node, Attachments.Attachment> byNode = new IdentityHashMap<>();
    for (int i = 0; i < unknown.holders.size(); i++) {
      byNode.put(unknown.holders.get(i), unknown.attachments.get(i));
    }
    for (Spot spot : Spot.allOf(codec, unknown.seen, cell)) {
      spot.unknown = byNode.get(spot.node);
      spot.survives = !replaced;
      if (spot.unknown != null) {
        holders.put(new Source(bytes, spot.unknown.index()), spot);
      } else {
        plainInputs.merge(spot.contents(), 1, Integer::sum);
      }
      if (spot.root) {
        roots.put(cell, spot);
      }
    }
  }

  @Nullable Spot inputOf(Attachments.@Nullable Attachment unknown) {
    return unknown == null ? null : holders.get(new Source(unknown.stored(), unknown.index()));
  }

  /**
   * Groups those with unknown fields that have no successor yet, leaving out any whose key is null.
   */
  Map<Spot.@Nullable Contents, List<Spot>> goneBy(Function<Spot, Spot.@Nullable Contents> key) {
    Map<Spot.@Nullable Contents, List<Spot>> gone = new LinkedHashMap<>();
    for (Spot input : holders.values()) {
      Spot.Contents of = input.survives ? null : key.apply(input);
      if (of != null) {
        gone.computeIfAbsent(of, unused -> new ArrayList<>()).add(input);
      }
    }
    return gone;
  }

  static Spot.Contents withUnknown(Spot spot) {
    long unknown = Node.digestOf(Objects.requireNonNull(spot.unknown).fields());
    return new Spot.Contents(spot.type(), Digest.mix(spot.node.digest(), unknown));
  }

  static void requireAlike(List<Spot> inputs) {
    if (inputs.stream().map(Inputs::withUnknown).distinct().count() > 1) {
      throw doubt(inputs.get(0));
    }
  }

  static CodecException doubt(Spot input) {
    List<Node> fields = input.unknown == null ? List.of() : input.unknown.fields();
    return new CodecException(
        "A newer build gave "
            + (input.cell == Inheritance.ARGUMENT ? "the argument's " : "a stored ")
            + input.type().getName()
            + " the fields "
            + fields.stream().map(field -> field.name).toList()
            + ", which this build does not know, and this write leaves no sure place for them."
            + " A newer build can make it, or one whose class says with @Identity which objects"
            + " are the same thing",
        null);
  }
}
