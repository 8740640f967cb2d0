package dev.leasehold.internal.mirror;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a handler of the keys that were deleted while its mirror missed changes. It remembers the
 * keys of the copy for that, unless the handler begins a new copy by itself.
 */
public final class GivenKeys implements Sink {
  private static final int AT_ONCE = 1000;

  /** Whether the handler that this thread has just told of a load has left that to the default. */
  private static final ThreadLocal<Boolean> KEEPS_COPY = ThreadLocal.withInitial(() -> false);

  /** A key's last version, and the load in which that was given. */
  private record Given(long version, int load) {}

  private final Sink handler;
  private final Map<String, Given> keys = new HashMap<>();
  private boolean keepsCopy;
  private int load;

  public GivenKeys(Sink handler) {
    this.handler = handler;
  }

  /** What the default of {@link dev.leasehold.Mirror.Handler#loading} does. */
  public static void keepCopy() {
    KEEPS_COPY.set(true);
  }

  @Override
  public void loading() throws Exception {
    KEEPS_COPY.remove();
    handler.loading();
    keepsCopy = KEEPS_COPY.get();
    load++;
  }

  @Override
  public void take(List<State> states) throws Exception {
    handler.take(states);
    for (State state : keepsCopy ? states : List.<State>of()) {
      if (state.stored() == null) {
        keys.remove(state.name());
      } else {
        keys.put(state.name(), new Given(state.version(), load));
      }
    }
  }

  /** A key's deletion has a later version than its last value, and nothing else is known of it. */
  @Override
  public void loaded() throws Exception {
    List<State> gone =
        keys.entrySet().stream()
            .filter(each -> each.getValue().load != load)
            .map(each -> new State(each.getKey(), each.getValue().version + 1, null))
            .toList();
    for (int from = 0; from < gone.size(); from += AT_ONCE) {
      take(gone.subList(from, Math.min(gone.size(), from + AT_ONCE)));
    }
    handler.loaded();
  }
}
