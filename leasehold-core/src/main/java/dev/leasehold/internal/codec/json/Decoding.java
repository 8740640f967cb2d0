package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.MissingFields;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.UnknownFields;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One reading of a value, and what it has found that this build could not write again. */
final class Decoding implements Snapshots.Knowledge {
  /** Reading would not give what is stored. */
  static final class Changed extends IOException {
    private static final long serialVersionUID = 1;

    Changed(String place, String how) {
      this(place, how, ListedFields.TO_REINTERPRET);
    }

    Changed(String place, String how, String advice) {
      super(
          "this build would change what is stored in %s: %s. If that is meant, %s. %s"
              .formatted(place, how, advice, ListedFields.TO_DECLARE));
    }
  }

  private record Echo(Object object, Node stored) {}

  final Binding binding;
  final @Nullable TableView view;

  /** Whether an earlier reading has found that this build knows all that these bytes hold. */
  final boolean checked;

  JsonParser json;

  /** The innermost field that is being read. */
  @Nullable Slot at;

  /** Whether Jackson reads the objects inside converted leaves too. */
  boolean leavesAllToJackson;

  @Nullable UnknownFields unknown;

  /**
   * How many objects have taken a former field, and hold something that is not stored or have kept
   * nothing of it. Their holders' code may move that on.
   */
  int carriers;

  private @Nullable DeserializationContext context;
  private @Nullable Snapshots snapshots;
  private @Nullable List<Echo> echoes;
  private @Nullable Set<Object> unfinished;
  private @Nullable Set<Object> inDoubt;
  private @Nullable List<MissingFields.Place> missing;

  /** The first {@link #indexed} of the missing fields, by their objects. */
  private @Nullable IdentityHashMap<Object, List<Field>> missingByHolder;

  private int indexed;

  Decoding(Binding binding, JsonParser json, @Nullable TableView view, boolean checked) {
    this.binding = binding;
    this.json = json;
    this.view = view;
    this.checked = checked;
  }

  /** Reads all of the JSON. */
  @Nullable Object readAll(Shape shape) throws IOException {
    JsonToken first = json.nextToken();
    if (first == null) {
      throw new IOException("they are empty");
    }
    Object value;
    try {
      value = shape.readOrNull(this, first);
    } catch (Changed e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      String reason = e instanceof IOException ? e.getMessage() : e.toString();
      throw new IOException(at == null ? reason : "in " + at.place + ", " + reason, e);
    }
    if (json.nextToken() != null) {
      throw new IOException("more follows the value");
    }
    if (missing != null) {
      MissingFields.report(missing);
    }
    return value;
  }

  /** Reads a piece that has been taken out of the JSON. */
  @Nullable Object read(Shape shape, Node piece) throws IOException {
    JsonParser outer = json;
    List<Echo> outerEchoes = echoes;
    try (JsonParser inner = binding.parse(piece.toBytes())) {
      json = inner;
      echoes = null;
      return shape.readOrNull(this, inner.nextToken());
    } finally {
      json = outer;
      echoes = outerEchoes;
    }
  }

  /** One serves the whole value, since it knows the objects that have ids. */
  DeserializationContext context() {
    if (context == null) {
      context = binding.mapped().context(json);
    }
    return context;
  }

  /** Takes the context of a conversion that has made its own. Returns the one before. */
  @Nullable DeserializationContext use(@Nullable DeserializationContext other) {
    DeserializationContext before = context;
    context = other;
    return before;
  }

  String place() {
    return at == null ? "the value" : at.place;
  }

  boolean isRetired() {
    return at != null && at.retired;
  }

  /** Whether another build has brought back a field that an object's class would drop. */
  boolean hasReturned(Outline object, String name) {
    return view != null
        && view.guests.apply(object).containsKey(name)
        && object.retired().contains(name);
  }

  /** Fails the reading, unless the field's class has said that a change is meant. */
  void changed(String how) throws Changed {
    if (!isRetired()) {
      throw new Changed(place(), how);
    }
  }

  /** Returns the failure for a holder whose code cannot be made to run last. */
  IOException cannotMoveOut() {
    return new IOException(
        "an inner object takes a retired field, and may keep it where it is not stored. What its holder"
            + " moves out of that would be lost. "
            + ListedFields.TO_DECLARE);
  }

  /** Notes fields that an object's class does not have. */
  void unknown(Collection<?> types, Class<?> holder, List<Node> fields) {
    List<String> names = fields.stream().map(field -> field.name).toList();
    note(
        new UnknownFields(
            binding.types().containsAll(types) ? types : binding.types(),
            "a " + holder.getName() + " with the fields " + names,
            "and nothing has been moved into them, you can give them up, and what they hold is lost:"
                + " run `leasehold schema TABLE --retire`, or list them in the class's @Retired. "
                + ListedFields.TO_DECLARE,
            fields.stream()
                .map(field -> new Guest(field.toJson()).in(holder, field.name))
                .collect(Collectors.toSet())));
  }

  /** Notes that a field has all that was stored, but also more, or in another order. */
  void altered(String place, Snapshots.Change change) {
    boolean grown = change == Snapshots.Change.GROWN;
    note(
        new UnknownFields(
            binding.types(),
            "a form of "
                + place
                + (grown
                    ? " without the elements that decoding adds"
                    : " in another order than decoding gives it"),
            "or if that change is meant, " + ListedFields.TO_REINTERPRET,
            grown ? Set.of(Setting.ABSENCE) : Set.of()));
  }

  void unwritable(Collection<?> types, String example, String removal) {
    note(new UnknownFields(types, example, removal, Set.of()));
  }

  private void note(UnknownFields more) {
    unknown = unknown == null ? more : unknown.and(more);
  }

  /** Notes what was stored for an object inside the converted leaf that is being read. */
  void echo(@Nullable Object object, Node stored) {
    if (object != null) {
      echoes = echoes == null ? new ArrayList<>() : echoes;
      echoes.add(new Echo(object, stored));
    }
  }

  /** Returns them for one {@link Encoding}. */
  Map<Object, Deque<Node>> echoes() {
    if (echoes == null) {
      return Collections.emptyMap();
    }
    IdentityHashMap<Object, Deque<Node>> all = new IdentityHashMap<>();
    for (Echo echo : echoes) {
      all.computeIfAbsent(echo.object, unused -> new ArrayDeque<>(1)).add(echo.stored);
    }
    return Collections.unmodifiableMap(all);
  }

  void forgetEchoes() {
    echoes = null;
  }

  Snapshots snapshots() {
    if (snapshots == null) {
      snapshots = new Snapshots(this);
    }
    return snapshots;
  }

  /** Returns the objects with ids that are still being read, and that others can refer to. */
  Set<Object> unfinished() {
    if (unfinished == null) {
      unfinished = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return unfinished;
  }

  /** Gives an object what the table's entry says that a missing field stands for, if anything. */
  void assume(Assembly object, Property property) throws IOException {
    Assumption assumption = assumptionOf(property);
    if (assumption != null) {
      assumption.giveTo(object);
    }
  }

  /** Notes that a finished object has been given nothing for a field. */
  void lacked(Object made, Property property) throws IOException {
    Assumption assumption = assumptionOf(property);
    if (assumption != null) {
      assumption.check(this, made);
      return;
    }
    for (Field field : property.backing) {
      missing(made, field);
    }
  }

  @Nullable Assumption assumptionOf(Property property) {
    return view == null ? null : view.assumptions.get(property);
  }

  /** Whether a value holds an object of whose missing fields nothing tells what they stand for. */
  boolean isInDoubt(@Nullable Object value) {
    return inDoubt != null
        && Contents.find(value, Comparison.ALL_FIELDS, inDoubt::contains) != null;
  }

  void doubt(Object holder) {
    if (inDoubt == null) {
      inDoubt = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    inDoubt.add(holder);
  }

  void missing(Object holder, Field field) {
    missing = missing == null ? new ArrayList<>() : missing;
    missing.add(new MissingFields.Place(holder, field));
  }

  @Override
  public Field[] storedIn(Object holder) {
    return unfinished != null && unfinished.contains(holder)
        ? new Field[0]
        : binding.storedIn(holder.getClass());
  }

  @Override
  public boolean feedsUnstored(Object holder, Field field) {
    ObjectShape shape = binding.objects.get(holder.getClass());
    return shape != null
        ? shape.feedsUnstored.contains(field)
        : Structure.of(holder.getClass()).declared().size() > storedIn(holder).length;
  }

  @Override
  public boolean wasMissing(Object holder, Field field) {
    if (missing == null) {
      return false;
    }
    missingByHolder = missingByHolder == null ? new IdentityHashMap<>() : missingByHolder;
    for (; indexed < missing.size(); indexed++) {
      MissingFields.Place place = missing.get(indexed);
      missingByHolder.computeIfAbsent(place.holder(), h -> new ArrayList<>(1)).add(place.field());
    }
    return missingByHolder.getOrDefault(holder, List.of()).contains(field);
  }
}
