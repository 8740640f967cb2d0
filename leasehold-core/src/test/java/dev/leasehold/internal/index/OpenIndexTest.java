package dev.leasehold.internal.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.State;
import dev.leasehold.store.Store;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A member replaces an untyped definition, in a store that answers one call at a time. */
class OpenIndexTest {
  record Lot(long price) {}

  private static final Definition UNTYPED = Definition.of("lot", "price");

  private final Map<String, HistorySetting> settings = new HashMap<>();
  private final Queue<Runnable> calls = new ArrayDeque<>();
  private final List<String> answeredBy = new ArrayList<>();
  private boolean takesTypes;
  private boolean isBuilt;
  private long nowNanos;
  private Builds.Census census = new Builds.Census(List.of(), true);
  private final OpenIndex index =
      new OpenIndex(
          UNTYPED,
          Codecs.json(Lot.class),
          null,
          null,
          () -> takesTypes,
          (untyped, reply) -> reply.accept(census),
          () -> nowNanos);
  private final Store store =
      (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (proxy, method, arguments) -> {
                calls.add(() -> answer(arguments));
                return (Call) () -> {};
              });

  OpenIndexTest() {
    set(Definition.toggled(HistorySetting.none(UNTYPED.name())));
  }

  @SuppressWarnings("unchecked") // Each of the store's calls ends with its reply.
  private void answer(Object[] arguments) {
    Consumer<Object> reply = (Consumer<Object>) arguments[arguments.length - 1];
    if (arguments[0] instanceof HistorySetting setting) {
      reply.accept(set(setting));
    } else if (arguments[0] instanceof IndexQuery query) {
      boolean isReady = isBuilt || query.index().equals(UNTYPED.name());
      boolean exists = standing().contains(query.index());
      reply.accept(
          IndexQuery.Page.of(!exists ? State.ABSENT : isReady ? State.READY : State.BUILDING));
    } else {
      reply.accept(List.copyOf(settings.values()));
    }
  }

  private HistorySetting set(HistorySetting setting) {
    return settings.merge(setting.table(), setting, HistorySetting::newer);
  }

  private List<String> standing() {
    return settings.values().stream()
        .filter(setting -> Definition.existingBy(setting) != null)
        .map(HistorySetting::table)
        .toList();
  }

  private void finishCalls() {
    while (!calls.isEmpty()) {
      calls.remove().run();
    }
  }

  private void query() {
    String[] asked = new String[1];
    index.read(
        store,
        stored -> {
          asked[0] = stored.name();
          return OpenIndex.nothingOf(stored);
        },
        page -> answeredBy.add(page.state() == State.READY ? asked[0] : page.state().name()));
    finishCalls();
  }

  @Test
  void theUntypedOneAnswersUntilTheClusterTakesTheOtherAndThatIsBuilt() {
    query();
    assertThat(standing()).containsExactly(UNTYPED.name());

    takesTypes = true;
    query();
    query();
    assertThat(standing()).containsExactlyInAnyOrder(UNTYPED.name(), index.wanted.name());

    isBuilt = true;
    query();
    assertThat(standing()).containsExactly(index.wanted.name());
    assertThat(answeredBy)
        .containsExactly(UNTYPED.name(), UNTYPED.name(), UNTYPED.name(), index.wanted.name());
  }

  private static void expectedToFail(String promise, boolean holds) {
    assertThat(holds).as("This now holds, so take it off the known issues: " + promise).isFalse();
  }

  @Test
  void aQueryDuringARebuild() {
    takesTypes = true;
    query();

    expectedToFail("no earlier definition answers it", !answeredBy.contains(UNTYPED.name()));
  }

  @Test
  void aMemberThatDiesAsItBeginsARebuildOfAnIndexThatIsBeingDropped() {
    takesTypes = true;
    index.tend(store);
    calls.remove().run();
    set(Definition.byUser(Definition.toggled(settings.get(UNTYPED.name()))));
    calls.remove().run();

    expectedToFail("the index stays dropped", standing().isEmpty());
  }

  record OtherLot(String price) {}

  @Test
  void anotherBuildsDefinitionIsDroppedOnlyOnceNoMemberCanNeedIt() {
    Definition other = FieldSurvey.typed(UNTYPED, Codecs.json(OtherLot.class));
    set(Definition.toggled(HistorySetting.none(other.name())));
    takesTypes = true;
    isBuilt = true;

    for (Builds.Census each :
        List.of(new Builds.Census(List.of(other), true), new Builds.Census(List.of(), false))) {
      census = each;
      query();
      assertThat(standing()).containsExactlyInAnyOrder(other.name(), index.wanted.name());
      nowNanos += TimeUnit.HOURS.toNanos(1);
    }

    census = new Builds.Census(List.of(), true);
    query();
    assertThat(standing()).containsExactly(index.wanted.name());
  }

  @Test
  void anIndexThatIsDroppedAsItsReplacementIsCreatedStaysDropped() {
    takesTypes = true;
    index.tend(store);
    calls.remove().run();

    set(Definition.byUser(Definition.toggled(settings.get(UNTYPED.name()))));
    finishCalls();

    assertThat(standing()).isEmpty();
  }
}
