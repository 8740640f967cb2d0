package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.PartialRun;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows one field through the making of an object, whatever the object's other fields hold. */
final class FieldRun {
  private final ObjectShape holder;
  private final Property property;
  private final Creator creator;

  FieldRun(ObjectShape holder, Property property) {
    this.holder = holder;
    this.property = property;
    creator = holder.creator;
  }

  /** Whether an object can really be made without its fields. */
  boolean needsNoOthers() {
    return creator.absent.length == 0 && creator.build == null;
  }

  /** Returns what it holds if nothing is stored for it, as {@link PartialRun#of} does. */
  @Nullable Object ifMissing(ClassFiles files) throws IOException, ReflectiveOperationException {
    DefaultValue first =
        holder.mergedInto == null ? null : holder.mergedInto.missing.initialValue();
    Object merged = first == null ? null : first.value();
    if (merged != null) {
      return property.valueIn(merged);
    } else if (property.isAssignedAsGiven) {
      return creator.absent[property.parameter];
    } else if (needsNoOthers()) {
      return property.valueIn(creator.create(creator.absent, null));
    }
    return PartialRun.of(
        files,
        run -> {
          Object made = make(run, null);
          return property.field != null
              ? run.read(made, property.field)
              : run.call(Objects.requireNonNull(property.getter), made);
        });
  }

  /** Returns what a field behind it holds if an empty collection or map is stored for it. */
  @Nullable Object ifEmpty(Field backing) throws IOException, ReflectiveOperationException {
    if (needsNoOthers()) {
      Ownership.Made first =
          creator.ownership.make(none -> creator.create(none, null), creator.absent);
      Object made = first.isShared() ? creator.ownership.copyOf(first.object()) : first.object();
      Object empty = property.shape.empty();
      if (empty != null) {
        Objects.requireNonNull(property.setter).set(made, empty);
      }
      return Structure.read(backing, made);
    }
    return PartialRun.of(
        new ClassFiles(), run -> run.read(make(run, property.shape.empty()), backing));
  }

  private @Nullable Object make(PartialRun run, @Nullable Object stored)
      throws ReflectiveOperationException {
    @Nullable Object[] arguments = creator.absent.clone();
    BitSet given = new BitSet();
    for (Property each : holder.properties) {
      if (each.parameter >= 0 && (stored != null || !each.equals(property))) {
        arguments[each.parameter] = each.equals(property) ? stored : PartialRun.UNKNOWN;
        given.set(each.parameter);
      }
    }
    Object made =
        creator.withDefaults == null
            ? run.call(creator.code, arguments)
            : run.call(
                creator.withDefaults, Creator.masked(arguments, given, creator.withDefaults));
    if (stored != null && property.parameter < 0) {
      Object initial =
          creator.build == null && property.field != null ? run.read(made, property.field) : null;
      made = set(run, made, property, KeptCollections.sortedLike(initial, stored));
    }
    if (creator.build == null) {
      return made;
    }
    for (Property each : holder.properties) {
      if (each.parameter < 0 && !each.equals(property)) {
        made = set(run, made, each, PartialRun.UNKNOWN);
      }
    }
    return run.call(creator.build, made);
  }

  /** Returns the object to go on with, which a builder may have replaced. */
  private @Nullable Object set(
      PartialRun run, @Nullable Object target, Property which, @Nullable Object value)
      throws ReflectiveOperationException {
    if (which.setterMethod != null) {
      Object next = run.call(which.setterMethod, target, value);
      return creator.build == null || next == null ? target : next;
    } else if (which.assignedField != null) {
      run.write(target, which.assignedField, value);
    }
    return target;
  }
}
