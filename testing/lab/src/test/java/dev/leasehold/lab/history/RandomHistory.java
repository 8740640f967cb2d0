package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.Recorder.NO_KEY;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records overlapping calls to a model store, with lost answers, refusals and retries through
 * another process. Calls take effect one after another, so the history is right unless the store is
 * given a bug, which it shows once.
 */
final class RandomHistory {
  enum Bug {
    NONE,
    STALE_READ,
    LOSES_A_WRITE,
    APPLIES_TWICE,
    APPLIES_AFTER_NO,
    FORGETS_A_RECEIPT,
    TEARS_A_TRANSFER
  }

  private static final int STEP_NANOS = 1000;
  private static final int OVERLAP_NANOS = 4 * STEP_NANOS;

  private record Request(long operation, int key, int toKey, long amount) {}

  private record Answer(boolean applied, State state, @Nullable State toState) {}

  private final SplittableRandom random;
  private final List<Recorder> recorders;
  private final State[] store;
  private final List<Request> retriable = new ArrayList<>();
  private final Map<Request, Answer> receipts = new HashMap<>();
  private long nowNanos = System.nanoTime();

  private RandomHistory(Path folder, long seed, int keys) {
    random = new SplittableRandom(seed);
    recorders = List.of(new Recorder(folder, "ada"), new Recorder(folder, "bo"));
    store = IntStream.range(0, keys).mapToObj(State::initial).toArray(State[]::new);
  }

  static void record(Path folder, long seed, int keys, int calls, Bug bug) {
    var history = new RandomHistory(folder, seed, keys);
    int bugAt = history.random.nextInt(calls);
    for (int call = 0; call < calls; call++) {
      history.step(call);
      if (call == bugAt) {
        history.show(bug, calls);
      }
    }
    history.nowNanos += 3 * OVERLAP_NANOS;
    for (int key = 0; key < keys; key++) {
      history.recorder().finalRead(key, history.before(), history.after(), history.store[key]);
    }
  }

  private void step(long operation) {
    nowNanos += STEP_NANOS;
    int key = random.nextInt(store.length);
    int draw = random.nextInt(10);
    if (draw < 4) {
      recorder().read(key, before(), after(), store[key]);
    } else if (draw == 4 && !retriable.isEmpty()) {
      attempt(retriable.remove(random.nextInt(retriable.size())));
    } else if (draw < 7) {
      attempt(new Request(operation, key, NO_KEY, random.nextInt(-700, 600)));
    } else {
      attempt(new Request(operation, key, otherThan(key), random.nextInt(1, 700)));
    }
  }

  private void attempt(Request request) {
    Recorder recorder = recorder();
    int attempt = invoke(recorder, request);
    int fate = random.nextInt(20);
    if (fate == 0) {
      recorder.notApplied(attempt);
    } else if (fate > 1) {
      Answer answer = receipts.computeIfAbsent(request, this::run);
      if (fate > 4) {
        answer(recorder, attempt, answer);
      }
    }
    if (fate < 7) {
      retriable.add(request);
    } else {
      receipts.remove(request);
    }
  }

  private void show(Bug bug, long operation) {
    int key = random.nextInt(store.length);
    State old = store[key];
    var deposit = new Request(operation, key, NO_KEY, random.nextInt(1, 100));
    Recorder recorder = recorder();
    if (bug != Bug.NONE && bug != Bug.APPLIES_AFTER_NO) {
      answer(recorder, invoke(recorder, deposit), run(deposit));
    }
    switch (bug) {
      case NONE -> {}
      case STALE_READ -> {
        nowNanos += 2 * OVERLAP_NANOS;
        recorder().read(key, before(), after(), old);
      }
      case LOSES_A_WRITE -> store[key] = old;
      case APPLIES_TWICE -> run(deposit);
      case APPLIES_AFTER_NO -> {
        recorder.notApplied(invoke(recorder, deposit));
        run(deposit);
      }
      case FORGETS_A_RECEIPT -> answer(recorder, invoke(recorder, deposit), run(deposit));
      case TEARS_A_TRANSFER -> {
        invoke(recorder, new Request(operation + 1, key, otherThan(key), 1));
        store[key] = store[key].after(operation + 1, -1);
        recorder.read(key, before(), after(), store[key]);
      }
    }
  }

  private Answer run(Request request) {
    long change = request.toKey == NO_KEY ? request.amount : -request.amount;
    if (!store[request.key].allows(change)) {
      return new Answer(false, store[request.key], null);
    }
    store[request.key] = store[request.key].after(request.operation, change);
    if (request.toKey == NO_KEY) {
      return new Answer(true, store[request.key], null);
    }
    store[request.toKey] = store[request.toKey].after(request.operation, request.amount);
    return new Answer(true, store[request.key], store[request.toKey]);
  }

  private int invoke(Recorder recorder, Request request) {
    return recorder.invoke(request.operation, request.key, request.toKey, request.amount, before());
  }

  private void answer(Recorder recorder, int attempt, Answer answer) {
    if (answer.applied) {
      recorder.applied(attempt, after(), answer.state, answer.toState);
    } else {
      recorder.refused(attempt, after(), answer.state);
    }
  }

  private int otherThan(int key) {
    return (key + random.nextInt(1, store.length)) % store.length;
  }

  private Recorder recorder() {
    return recorders.get(random.nextInt(recorders.size()));
  }

  private long before() {
    return nowNanos - random.nextInt(OVERLAP_NANOS);
  }

  private long after() {
    return nowNanos + random.nextInt(OVERLAP_NANOS);
  }
}
