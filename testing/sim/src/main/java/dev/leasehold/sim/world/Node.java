package dev.leasehold.sim.world;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.actor.TurnTaken;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The shell of one actor: its thread, its inbox and its timer. */
public final class Node implements Env {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long AFTER_FAILURE_NANOS = 100 * World.MILLISECOND;

  /** When the last message to each address arrives, so that the next can stay behind it. */
  final Map<Address, Long> lastArrivals = new HashMap<>();

  /** The peers that have been heard from since their connection was last lost. */
  final Set<Address> connected = new HashSet<>();

  private final World world;
  private final Network network;
  private final Machine machine;
  private final Address address;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private final Mishaps mishaps;
  private Consumer<Throwable> onFailure = failure -> {};
  private @Nullable Actor actor;
  private long wantedNanos = NEVER;
  private long timerNanos = NEVER;
  private long pausedUntil;
  private long backedUpUntil;
  private boolean turnComing;
  private boolean inlineNext;
  private boolean inline;
  private boolean listening = true;
  private boolean dead;
  private long turns;
  private long wokeNanos;
  private long turnedNanos;
  private int unpaidMessages;
  private long callingThread;

  /** Takes the address over from any earlier node. */
  public Node(World world, Network network, Machine machine, Address address) {
    this.world = world;
    this.network = network;
    this.machine = machine;
    this.address = address;

    this.random = world.random().split();
    mishaps = new Mishaps(world);
    network.attach(this);
  }

  public void start(Actor actor) {
    this.actor = actor;
    wake();
  }

  /** Ends the actor at once. What it has not yet written is lost. */
  public void kill() {
    dead = true;
    inbox.clear();
  }

  /** Sets who hears that a turn has thrown, as a real shell tells its owner. */
  public void onFailure(Consumer<Throwable> listener) {
    onFailure = listener;
  }

  public Mishaps mishaps() {
    return mishaps;
  }

  /** Stops this thread alone. */
  public void pause(long nanos) {
    world.trace(() -> "FAULT " + address + " hangs for " + nanos / World.MILLISECOND + " ms");
    pausedUntil = Math.max(pausedUntil, world.now() + nanos);
  }

  /** Returns when the latest pause of this thread, or of its machine, ends or ended. */
  public long pausedUntil() {
    return Math.max(pausedUntil, machine.pausedUntil());
  }

  /** Sets whether messages reach the actor. */
  public void listen(boolean listening) {
    this.listening = listening;
  }

  @Override
  public boolean isConnected(Address peer) {
    return peer.equals(address) || connected.contains(peer);
  }

  /** Has the actor find each of its links backed up for a while. */
  public void backUp(long nanos) {
    backedUpUntil = world.now() + nanos;
  }

  @Override
  public boolean isBackedUp(Address peer) {
    return world.now() < backedUpUntil;
  }

  /** Sets which of the process's threads makes the next calls. */
  public void callFrom(long thread) {
    callingThread = thread;
  }

  @Override
  public long callingThread() {
    return callingThread;
  }

  public long turns() {
    return turns;
  }

  public boolean dead() {
    return dead;
  }

  public Machine machine() {
    return machine;
  }

  @Override
  public Address self() {
    return address;
  }

  @Override
  public Clock clock() {
    return machine;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(Address to, Message message) {
    Mishaps.reach(Mishaps.Point.SEND);
    // A real replica adds this to its role's replies.
    Message timed =
        message instanceof Reply reply && reply.queuedMillis() == 0
            ? new Reply(
                reply.call(),
                reply.body(),
                reply.mark(),
                QueueTime.toMillis(queuedNanos()),
                reply.spent())
            : message;
    outbox.add(() -> network.send(this, to, timed));
    payForParts(message);
  }

  /** A message that stands for several costs as much as they would, so no overload gets milder. */
  void payForParts(Message message) {
    unpaidMessages += Network.partsOf(message).size() - 1;
  }

  @Override
  public long queuedNanos() {
    return world.now() - wokeNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (!dead) {
      inbox.add(task);
      wake();
    }
  }

  @Override
  public void executeWithNextTurn(Runnable task) {
    if (!dead) {
      inbox.add(task);
    }
  }

  /** An idle actor's next turn may count as the caller's, and then holds this task alone. */
  @Override
  public void runOrExecute(Runnable task) {
    inlineNext |= !turnComing && inbox.isEmpty() && random.nextBoolean();
    execute(task);
  }

  @Override
  public boolean inline() {
    return inline;
  }

  @Override
  public void takeTurn(BooleanSupplier claim, Runnable first) {
    world.after(
        world.between(1, World.MILLISECOND),
        () -> {
          if (!dead && !machine.paused() && claim.getAsBoolean()) {
            world.trace(() -> address + " goes on with another thread");
            inline = false;
            step(first);
            turnComing = false;
            wake();
          }
        });
  }

  void deliver(Consumer<Actor> delivery) {
    Actor receiver = actor;
    if (listening && receiver != null) {
      execute(
          () -> {
            unpaidMessages++;
            delivery.accept(receiver);
          });
    }
  }

  private void wake() {
    if (!turnComing) {
      turnComing = true;
      // A caller's turn leaves the timers to the next, so they have waited for both.
      if (!inline || world.now() - turnedNanos > World.MILLISECOND) {
        wokeNanos = world.now();
      }
      machine.schedule(unpaidMessages, this::turn);
      unpaidMessages = 0;
    }
  }

  private void turn() {
    if (dead || actor == null) {
      turnComing = dead;
      return;
    }
    if (world.now() < pausedUntil()) {
      // Threads that wake together run in any order.
      world.after(pausedUntil() - world.now() + world.between(1, World.MILLISECOND), this::turn);
      return;
    }
    // A real shell reads only so much in a turn, so timers may run before all waiting mail is read.
    int count = world.chance(0.1) ? world.random().nextInt(inbox.size() + 1) : inbox.size();
    inline = inlineNext;
    inlineNext = false;
    if (inline) {
      count = 1;
    }
    for (int i = 0; i < count && !dead; i++) {
      step(inbox.remove());
    }
    if (dead) {
      return;
    }
    turns++;
    turnedNanos = world.now();
    Actor running = actor;
    wantedNanos = machine.peekNanos() + AFTER_FAILURE_NANOS;
    try {
      step(() -> wantedNanos = running.endTurn());
    } catch (TurnTaken taken) {
      return;
    }
    if (!dead) {
      outbox.forEach(Runnable::run);
    }
    unpaidMessages += outbox.size();
    outbox.clear();
    turnComing = false;
    if (inbox.isEmpty()) {
      setTimer();
    } else {
      wake();
    }
  }

  /** Goes on after an injected exception, as a real shell does. Any other fails the run. */
  private void step(Runnable step) {
    Throwable failure = injectedFailureOf(step);
    if (failure != null) {
      injectedFailureOf(() -> onFailure.accept(failure));
    }
  }

  private @Nullable Throwable injectedFailureOf(Runnable step) {
    int before = mishaps.thrown();
    try {
      mishaps.expose(step);
      return null;
    } catch (RuntimeException | OutOfMemoryError e) {
      if (mishaps.thrown() == before) {
        throw e;
      }
      return e;
    }
  }

  private void setTimer() {
    if (dead || wantedNanos > machine.peekNanos() + World.FOREVER) {
      return;
    }
    long delayNanos = machine.delayUntil(Math.max(0, wantedNanos));
    long atNanos = world.now() + delayNanos;
    if (atNanos < timerNanos) {
      timerNanos = atNanos;
      world.after(delayNanos, () -> timerFired(atNanos));
    }
  }

  private void timerFired(long atNanos) {
    if (atNanos == timerNanos) {
      timerNanos = NEVER;
      if (machine.peekNanos() >= wantedNanos) {
        wake();
      } else {
        setTimer();
      }
    }
  }
}
