package dev.leasehold.api;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.PartlyAppliedException;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Takes each call of the public API that changes anything through each mishap, at each of its
 * steps. "Not applied" must leave all as it was, and any other ending must lead, by its retry, to
 * what the call does when nothing goes wrong.
 */
@Tag("long")
class EveryChangeTest {
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  /** {@code clear} would go on for a minute, so a call that lasts this long is interrupted. */
  private static final Duration PATIENCE = TIMEOUT.multipliedBy(3);

  /** The other methods. They read, make views, or are hints and subscriptions. */
  private static final Map<String, String> CHANGING_NOTHING =
      Map.of(
          "Leasehold",
          "table tables procedures withTimeout failFast withPriority outcomeOf outcomeOfAsync isReady"
              + " isLive problems certificateExpiry timers events stats unwritable onCall close",
          "Table",
          "name key async withTimeout failFast withPriority expiringAfter get getAll scan keys index"
              + " indexes history changes mirror ranking prefer release owner watch",
          "AsyncTable",
          "get getAll scan keys prefer release owner",
          "History",
          "keptFor list at entry",
          "Feed",
          "keptFor consume forEach",
          "Index",
          "fields isReady",
          "Query",
          "where atLeast above atMost below startingWith descending keys page keysAsync pageAsync",
          "Timers",
          "of waiting failing");

  /** These only follow what others write. */
  private static final Set<String> FOLLOWERS = Set.of("Mirror", "Ranking", "Watch");

  private enum Mishap {
    LOST_ANSWERS,
    TIMEOUT,
    INTERRUPT
  }

  private final ExecutorService threads = Executors.newFixedThreadPool(6);

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void eachMethodOfTheApiIsTriedOrKnownToChangeNothing() {
    Set<String> methods = new TreeSet<>();
    addMethods(Leasehold.class, new HashSet<>(), methods);

    Set<String> known = new TreeSet<>();
    Changes.CALLS.keySet().forEach(name -> known.add(name.split(" ", -1)[0]));
    CHANGING_NOTHING.forEach(
        (type, names) -> Stream.of(names.split(" ")).forEach(name -> known.add(type + "." + name)));
    assertThat(methods).isEqualTo(known);
  }

  private static void addMethods(Class<?> type, Set<Class<?>> met, Set<String> methods) {
    if (!type.isInterface()
        || type.isMemberClass()
        || !type.getPackage().equals(Leasehold.class.getPackage())
        || FOLLOWERS.contains(type.getSimpleName())
        || !met.add(type)) {
      return;
    }
    for (Method method : type.getMethods()) {
      if (!Modifier.isStatic(method.getModifiers())) {
        methods.add(method.getDeclaringClass().getSimpleName() + "." + method.getName());
        addMethods(method.getReturnType(), met, methods);
      }
    }
  }

  /** They mostly wait, so several run at once. */
  @TestFactory
  List<DynamicTest> eachCallSaysWhatItHasDone() {
    List<DynamicTest> tests = new ArrayList<>();
    for (String name : new TreeSet<>(Changes.CALLS.keySet())) {
      CompletableFuture<Void> run =
          CompletableFuture.runAsync(() -> tryOut(name, Changes.CALLS.get(name)), threads);
      tests.add(DynamicTest.dynamicTest(name, run::join));
    }
    return tests;
  }

  private static void tryOut(String name, Consumer<Changes> call) {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Duration ample = Duration.ofSeconds(30);
      Leasehold member =
          cluster.member(builder -> builder.register(Changes.PROCEDURES).timeout(ample));
      Striker striker = new Striker(cluster, member);
      member.onCall((table, step, procedure, nanos, failure) -> striker.stepEnded());

      List<?> before = new Changes(member, "untouched", ample).state();
      Changes undisturbed = new Changes(member, "undisturbed", ample);
      call.accept(undisturbed);
      List<?> after = undisturbed.state();
      assertThat(after).as(name).isNotEqualTo(before);

      int leftOpen = 0;
      for (Mishap mishap : Mishap.values()) {
        boolean hasStruck = true;
        for (int steps = 0; hasStruck; steps++) {
          String title = "%s, with %s after %d steps".formatted(name, mishap, steps);
          Changes changes = new Changes(member, "t" + mishap.ordinal() + steps, TIMEOUT);
          Throwable failure = striker.run(() -> call.accept(changes), mishap, steps);
          hasStruck = striker.hasStruck && failure != null;
          if (failure instanceof NotAppliedException) {
            assertThat(changes.state()).as(title).isEqualTo(before);
            continue;
          } else if (failure != null) {
            leftOpen++;
            retryUntilKnown(failure);
          }
          assertThat(changes.state()).as(title).isEqualTo(after);
        }
      }
      assertThat(leftOpen).as("how often %s was left open", name).isPositive();
    }
  }

  /** Retries a call whose outcome is open, and throws any other failure. */
  static void retryUntilKnown(Throwable first) {
    long untilNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    for (Throwable failure = first; failure != null; ) {
      assertThat(System.nanoTime()).as("the time, after %s", failure).isLessThan(untilNanos);
      if (failure instanceof OutcomeUnknownException unknown) {
        failure = catchThrowable(unknown::retry);
      } else if (failure instanceof PartlyAppliedException partly) {
        failure = catchThrowable(partly::retry);
      } else {
        throw (RuntimeException) failure;
      }
    }
  }

  /** Lets a mishap strike once a call has taken some steps, and lets it last until that ends. */
  private static final class Striker {
    private final EmbeddedCluster cluster;
    private final Leasehold member;
    private Thread caller;
    private Mishap mishap;
    private int stepsLeft;
    private Fault fault;
    boolean hasStruck;

    Striker(EmbeddedCluster cluster, Leasehold member) {
      this.cluster = cluster;
      this.member = member;
    }

    Throwable run(Runnable call, Mishap next, int afterSteps) {
      begin(next, afterSteps);
      Throwable thrown = catchThrowable(call::run);
      end();
      return thrown instanceof CompletionException ? thrown.getCause() : thrown;
    }

    private synchronized void begin(Mishap next, int afterSteps) {
      caller = Thread.currentThread();
      mishap = next;
      hasStruck = false;
      stepsLeft = afterSteps + 1;
      stepEnded();
    }

    synchronized void stepEnded() {
      if (caller == null || --stepsLeft != 0) {
        return;
      }
      hasStruck = true;
      Fault begun =
          mishap == Mishap.TIMEOUT ? cluster.cutOff(member) : cluster.loseRepliesTo(member);
      fault = begun;
      long millis = mishap == Mishap.INTERRUPT ? TIMEOUT.toMillis() / 5 : PATIENCE.toMillis();
      delayedExecutor(millis, MILLISECONDS).execute(() -> interruptDuring(begun));
    }

    private synchronized void interruptDuring(Fault begun) {
      if (begun.equals(fault)) {
        caller.interrupt();
      }
    }

    private synchronized void end() {
      if (fault != null) {
        fault.close();
      }
      fault = null;
      caller = null;
      Thread.interrupted();
    }
  }
}
