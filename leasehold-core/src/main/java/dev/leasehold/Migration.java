package dev.leasehold;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.internal.version.JsonStep;
import dev.leasehold.internal.version.Step;
import dev.leasehold.internal.version.TypedStep;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * How a value gets to one version from the version before it, and back. Give it to {@link
 * Codecs#versioned(Codec, Migration...)}.
 *
 * <p>The functions run on any thread, and many times for one value, so they must depend on nothing
 * but that value. If one throws, the call fails and the stored value stays as it is.
 *
 * <p>The function down also checks the function up: a value is not read unless going up and down
 * again gives back all that it held. Without one, nothing checks that, a build cannot write until
 * {@code leasehold migrate} has switched to its version, and there is no rollback.
 *
 * <p>A function up gets the JSON as it is stored, which may have a field, a constant or a subtype
 * under a former name. A value is not read if the function leaves such a name and would have made
 * something else of the present one.
 *
 * <p>What a function down leaves in JSON is compared with the earlier version's fields, constants
 * and subtypes. That has limits:
 *
 * <ul>
 *   <li>The cluster does not know a version that it has never written, or one that is more than
 *       three back.
 *   <li>It learns version 0 of events and timers from the running builds without versions that have
 *       written them, or that consume them with a class of the same name. If none was running, a
 *       timer or an event with a field that the old build lacks waits for a new build. That also
 *       stops a consumer whose class has only the fields that it needs, as does a version 0 with a
 *       part that is not compared, such as a {@code JsonNode}, a class with {@code JsonTypeInfo},
 *       or one with a getter that is no field's.
 *   <li>For version 0 of events and timers, and for a version that only builds on release 0.12.0
 *       have had, it does not compare a null, the form of a text, a text in place of a number or
 *       the reverse, or a subtype whose id is outside its object. Nor does it find a further field
 *       inside a class that is stored as an array.
 *   <li>It never finds one inside a class that is stored by code of its own, or that has {@code
 *       JsonAnySetter}.
 *   <li>A field that the earlier version lists in {@link Retired} must not hold anything that this
 *       build reads. Where only a class could tell which object is which, as in one that is stored
 *       as an array, that goes for every field of such a name.
 * </ul>
 */
public final class Migration {
  final Step step;

  private Migration(Step step) {
    this.step = step;
  }

  /**
   * Converts a JSON object by changing it in place. What the functions leave alone is kept. They
   * see a Kotlin value class as the bits that it wraps, such as -56 for a {@code UByte} of 200, so
   * use {@link #of} to change such a type.
   *
   * @param version the one that {@code up} leads to, from 1. Data without a version is version 0
   */
  public static Migration json(int version, Consumer<ObjectNode> up, Consumer<ObjectNode> down) {
    return new Migration(new JsonStep(version, up, Objects.requireNonNull(down), List.of()));
  }

  /** The same with no way back. */
  public static Migration json(int version, Consumer<ObjectNode> up) {
    return new Migration(new JsonStep(version, up, null, List.of()));
  }

  /**
   * Converts between two classes of any format, such as a codec of your own or Protocol Buffers.
   *
   * @param before reads and writes the version before, as the builds of that version did. If it is
   *     JSON, a build is refused unless it fits what the cluster has recorded of that version
   * @param after reads and writes {@code version}
   */
  public static <A, B> Migration of(
      int version, Codec<A> before, Codec<B> after, Function<A, B> up, Function<B, A> down) {
    return new Migration(
        new TypedStep<>(version, before, after, up, Objects.requireNonNull(down), true));
  }

  /** The same with no way back. */
  public static <A, B> Migration of(
      int version, Codec<A> before, Codec<B> after, Function<A, B> up) {
    return new Migration(new TypedStep<>(version, before, after, up, null, false));
  }

  /**
   * Returns this migration as one that is meant to give up some fields of the version before.
   * <b>What they hold is lost</b> at each value's next write.
   *
   * @param paths such as {@code $.fame} or {@code $.items[].rune}, with {@code *} for any name. A
   *     migration between classes takes only {@code $}, which ends all checks of its function up
   */
  public Migration discarding(String... paths) {
    return new Migration(step.discarding(List.of(paths)));
  }
}
