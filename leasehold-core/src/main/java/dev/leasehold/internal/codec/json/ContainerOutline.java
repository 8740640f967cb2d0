package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The outline of a collection or a map, where its shape does not give it. */
final class ContainerOutline implements Outline {
  private final String kind;
  private final List<Member> members;

  ContainerOutline(boolean isMap, boolean keepsOrder, List<Member> members) {
    kind = isMap ? (keepsOrder ? "map" : "unordered-map") : (keepsOrder ? "list" : "set");
    this.members = members;
  }

  /**
   * Returns a property's outline. Its class may keep it in a container that has an order of its
   * own.
   */
  static Outline of(ObjectShape holder, Property property) {
    Outline declared = property.shape.outline();
    boolean isMap = declared.kind().equals("map");
    return ((isMap || declared.kind().equals("list")) && losesOrder(holder, property))
        ? new ContainerOutline(isMap, false, declared.members())
        : declared;
  }

  private static boolean losesOrder(ObjectShape holder, Property property) {
    try {
      Object made = holder.sampleWithout(null, null, 0);
      Object empty = property.shape.sample(0);
      if (property.setter != null && holder.creator.build == null && empty != null) {
        property.setter.set(made, empty);
      }
      return property.backing.stream()
          .map(field -> Structure.read(field, made))
          .anyMatch(
              held ->
                  (held instanceof Collection || held instanceof Map)
                      && !Contents.keepsOrder(held));
    } catch (IOException | RuntimeException takesNoSamples) {
      return false;
    }
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public List<Member> members() {
    return members;
  }
}
