package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.protocol.Member;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outline of a collection, a map or a library's holder, where its shape does not give it. */
final class ContainerOutline implements Outline {
  private final String kind;
  private final Supplier<List<Member>> members;
  private final Supplier<List<EnumConstant>> keys;
  private @Nullable String sampledKind;
  private @Nullable Outline declared;
  @Nullable String entryValue;

  ContainerOutline(String kind, Supplier<List<Member>> members, Supplier<List<EnumConstant>> keys) {
    this.kind = kind;
    this.members = members;
    this.keys = keys;
  }

  static String kindOf(boolean isMap, boolean keepsOrder) {
    return isMap ? (keepsOrder ? "map" : "unordered-map") : (keepsOrder ? "list" : "set");
  }

  /**
   * Returns a property's outline. Its class may keep it in a container that has an order of its
   * own.
   */
  static Outline of(ObjectShape holder, Property property) {
    Outline declared = property.merged != null ? property.merged : property.shape.outline();
    boolean isMap = declared.kind().equals("map");
    if (!(isMap || declared.kind().equals("list"))
        || (holder.onlyAssigns && property.parameter >= 0)) {
      return declared;
    }
    FieldRun run = new FieldRun(holder, property);
    boolean keepsOrder = property.backing.stream().noneMatch(field -> losesOrder(run, field));
    ContainerOutline outline =
        new ContainerOutline(kindOf(isMap, keepsOrder), declared::members, declared::constants);
    outline.declared = declared;
    outline.sampledKind = run.needsNoOthers() ? null : kindOf(isMap, !keepsOrder);
    return outline;
  }

  private static boolean losesOrder(FieldRun run, Field field) {
    try {
      Object held = run.ifEmpty(field);
      return (held instanceof Collection || held instanceof Map) && !Contents.keepsOrder(held);
    } catch (IOException | ReflectiveOperationException | RuntimeException takesNoEmptyOne) {
      return false;
    }
  }

  @Override
  public Outline declared() {
    return declared == null ? this : declared;
  }

  @Override
  public String takes() {
    return declared == null ? Takes.ALL : declared.takes();
  }

  @Override
  public boolean takesNullAs(Member member) {
    return declared == null || declared.takesNullAs(member);
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public @Nullable String sampledKind() {
    return sampledKind;
  }

  @Override
  public @Nullable String entryValue() {
    return entryValue;
  }

  @Override
  public boolean open() {
    return kind.equals("converted") && !members().isEmpty();
  }

  @Override
  public List<Member> members() {
    return members.get();
  }

  @Override
  public List<EnumConstant> constants() {
    return keys.get();
  }
}
