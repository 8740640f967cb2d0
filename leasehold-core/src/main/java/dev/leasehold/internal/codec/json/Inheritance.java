package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places the unknown fields of one write's inputs in its outputs, or fails the write.
 *
 * <p>An output object that is an input object has its fields attached already. For any other, the
 * question is whether it is an input that has been rebuilt, or a new thing. The steps of {@link
 * #resolve} each recognise one sure case. If afterwards an input with unknown fields is gone and an
 * object of its class is unexplained, either answer might be wrong, and so there is none.
 */
public final class Inheritance {
  static final int ARGUMENT = -1;
  private static final int RESULT = -2;

  /** Where the value that replaces a key's came from. */
  public enum Origin {
    /** The writer did not read the key, so it cannot have kept the stored objects. */
    BLIND,
    /** The writer read the key. */
    COMPUTED,
    /** It is the very value that was read from another key. */
    MOVED,
    /** It is built more from another key's value than from its own, and so may be either. */
    MIXED
  }

  private final Inputs inputs = new Inputs();
  private final Map<Integer, Origin> origins = new HashMap<>();
  private final List<Spot> outputs = new ArrayList<>();
  private final List<Spot> ofResult = new ArrayList<>();
  private boolean argumentMustSurvive;

  /** Adds the value that a key held. One that is not replaced keeps all of its objects. */
  public void stored(int cell, JsonCodec<?> codec, byte[] bytes, boolean replaced) {
    inputs.add(cell, codec, bytes, replaced);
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

  /** Adds a key's new value. */
  public Output replacement(int cell, JsonCodec<?> codec, Object value, Origin origin) {
    Output output = new Output(codec, value, cell);
    origins.put(cell, origin);
    outputs.addAll(output.spots);
    return output;
  }

  /** Adds the result. It may show an object that a key keeps too. */
  public Output result(JsonCodec<?> codec, Object value) {
    Output output = new Output(codec, value, RESULT);
    ofResult.addAll(output.spots);
    return output;
  }

  /**
   * Gives each output object its unknown fields.
   *
   * @throws CodecException if some unknown field has no sure place
   */
  public void resolve() {
    outputs.forEach(this::follow);
    followCopies();
    outputs.stream().filter(spot -> spot.root).forEach(this::keepWithKey);
    matchIdentities();
    outputs.stream().filter(spot -> !spot.root).forEach(this::followText);
    matchUnchanged();
    matchParts();
    resolveResult();
    refuseDoubt();
  }

  private void follow(Spot output) {
    output.unknown = Attachments.of(output.node.source);
    Spot input = inputs.inputOf(output.unknown);
    if (input != null) {
      output.predecessor = input;
      input.survives |= output.cell != RESULT;
    }
  }

  /** An object from an earlier read, such as the one before a put, stands for its stored twin. */
  private void followCopies() {
    Map<Spot.Contents, List<Spot>> gone = inputs.goneBy(Inputs::withUnknown);
    for (Spot output : outputs) {
      if (output.unknown != null && output.predecessor == null) {
        List<Spot> twins = gone.getOrDefault(Inputs.withUnknown(output), List.of());
        if (!twins.isEmpty()) {
          output.predecessor = twins.remove(twins.size() - 1);
          output.predecessor.survives = true;
        }
      }
    }
  }

  /** A key names its value, so a new value succeeds the old unless something says otherwise. */
  private void keepWithKey(Spot output) {
    if (output.unknown != null || origins.get(output.cell) == Origin.MOVED) {
      return;
    }
    Spot own = inputs.roots.get(output.cell);
    Spot model = builtFrom(output);
    if (model != null && (own == null || !own.isNamedLike(output))) {
      if (model.survives || (own != null && own.unknown != null)) {
        throw Inputs.doubt(model);
      }
      succeed(model, output);
    } else if (origins.get(output.cell) == Origin.MIXED && output.identity() == null) {
      for (Spot root : inputs.roots.values()) {
        if (root.unknown != null && root.type() == output.type()) {
          throw Inputs.doubt(root);
        }
      }
    } else if (own != null
        && own.type() == output.type()
        && Objects.equals(own.identity(), output.identity())) {
      if (own.survives && model != own) {
        throw Inputs.doubt(own);
      }
      succeed(own, output);
    }
  }

  private void matchIdentities() {
    Map<Spot.Contents, List<Spot>> gone = inputs.goneBy(Spot::identity);
    for (Spot output : outputs) {
      List<Spot> same = output.unknown == null ? gone.get(output.identity()) : null;
      if (same != null) {
        Inputs.requireAlike(same);
        succeed(same.get(0), output);
      }
    }
  }

  /** A second object built from one input is either a share of it or a new thing like it. */
  private void followText(Spot output) {
    Spot model = output.unknown == null ? builtFrom(output) : null;
    if (model != null) {
      if (model.survives) {
        throw Inputs.doubt(model);
      }
      succeed(model, output);
    }
  }

  /** Returns the input whose own text an output holds, if they are named alike. */
  private @Nullable Spot builtFrom(Spot output) {
    Object source = output.node.source;
    if (source == null || output.identity() != null) {
      return null;
    }
    Spot input = inputs.inputOf(Attachments.of(output.members().firstText(source)));
    return input != null && input.isNamedLike(output) ? input : null;
  }

  /**
   * A writer that could not keep the stored objects means an equal one in the same place to be the
   * same. One that could have kept it, and made another, may mean a new one.
   */
  private void matchUnchanged() {
    Function<Spot, Spot.Contents> placed =
        spot -> new Spot.Contents(spot.type(), Digest.mix(spot.place, spot.node.digest()));
    Map<Spot.Contents, List<Spot>> candidates =
        outputs.stream()
            .filter(spot -> spot.unknown == null)
            .collect(Collectors.groupingBy(placed));
    inputs
        .goneBy(placed)
        .forEach(
            (key, twins) -> {
              Spot first = twins.get(0);
              List<Spot> heirs = candidates.getOrDefault(key, List.of());
              if (heirs.isEmpty()
                  || (origins.get(first.cell) != Origin.BLIND && first.codec.follows(first.node))) {
                return;
              }
              if (inputs.plainInputs.containsKey(first.contents()) && first.holder == null) {
                throw Inputs.doubt(first);
              }
              if (heirs.size() != twins.size()) {
                Inputs.requireAlike(twins);
              }
              for (int i = 0; i < Math.min(heirs.size(), twins.size()); i++) {
                succeed(twins.get(i), heirs.get(i));
              }
            });
  }

  private void matchParts() {
    Map<Spot.Contents, List<Spot>> gone = inputs.goneBy(Inheritance::asPart);
    for (Spot output : outputs) {
      for (Spot input : gone.getOrDefault(asPart(output), List.of())) {
        if (output.unknown == null && !input.survives && continues(input, output)) {
          succeed(input, output);
        }
      }
    }
  }

  private static Spot.@Nullable Contents asPart(Spot spot) {
    return spot.isPart() ? new Spot.Contents(spot.type(), Digest.ofText(spot.node.name)) : null;
  }

  private static boolean continues(@Nullable Spot input, @Nullable Spot output) {
    if (input == null || output == null || input.type() != output.type()) {
      return false;
    }
    if (output.predecessor != null) {
      return output.predecessor == input;
    }
    if (output.identity() != null) {
      return Objects.equals(output.identity(), input.identity());
    }
    return output.isPart()
        && output.node.name.equals(input.node.name)
        && continues(input.holder, output.holder);
  }

  private void resolveResult() {
    IdentityHashMap<Object, Spot> stored = new IdentityHashMap<>();
    outputs.stream().filter(s -> s.node.source != null).forEach(s -> stored.put(s.node.source, s));
    for (Spot shown : ofResult) {
      follow(shown);
      Spot same = stored.get(shown.node.source);
      Spot model = same != null ? same : builtFrom(shown);
      if (shown.unknown == null && model != null) {
        shown.unknown = model.unknown;
        shown.predecessor = model;
      }
    }
  }

  private void refuseDoubt() {
    Map<Class<?>, Spot> gone = new HashMap<>();
    Set<Spot.Contents> goneUnseen = new HashSet<>();
    Set<@Nullable Spot> shown = new HashSet<>();
    ofResult.forEach(spot -> shown.add(spot.predecessor));
    for (Spot input : inputs.holders.values()) {
      if (input.survives) {
        continue;
      }
      if (input.cell == ARGUMENT && argumentMustSurvive && !shown.contains(input)) {
        throw Inputs.doubt(input);
      }
      if (input.identity() == null) {
        gone.put(input.type(), input);
      }
      if (origins.get(input.cell) == Origin.BLIND) {
        goneUnseen.add(input.contents());
      }
    }
    for (Spot output : Stream.concat(outputs.stream(), ofResult.stream()).toList()) {
      Spot input = gone.get(output.type());
      if (input != null && output.predecessor == null && isUnexplained(output, goneUnseen)) {
        throw Inputs.doubt(input);
      }
    }
  }

  private boolean isUnexplained(Spot output, Set<Spot.Contents> goneUnseen) {
    return output.unknown == null
        && (goneUnseen.contains(output.contents())
            || inputs.plainInputs.merge(output.contents(), -1, Integer::sum) < 0);
  }

  private static void succeed(Spot input, Spot output) {
    input.survives = true;
    output.predecessor = input;
    output.unknown = input.unknown;
  }
}
