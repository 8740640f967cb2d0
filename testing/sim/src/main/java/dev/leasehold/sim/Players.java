package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.RequestId;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Effect;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Draws the game's traffic: short sessions that fight over a few keys, and retry what they must.
 */
final class Players {
  private static final int MAX_SESSIONS = 30;
  private static final int THREADS = 6;
  private static final long OLDEST_ID_MILLIS = 60_000;
  static final long LONGEST_LIFE_MILLIS = 4000;
  private static final List<Long> ROUNDING_MILLIS = List.of(10L, 100L, 1000L);

  private static final List<Kind> PROCEDURES =
      List.of(Kind.COMMAND, Kind.TRANSFER, Kind.TRANSFER, Kind.TRANSACTION);

  private final World world;
  private final Cluster cluster;
  private final Mix mix;
  private final int[] @Nullable [] lastSeen;

  /** Every write that has an id, for the retries that come long afterwards. */
  private final Map<Request, RequestId> ids = new LinkedHashMap<>();

  private int sessions;
  private boolean stopped;

  Players(Cluster cluster) {
    this.world = cluster.world;
    this.cluster = cluster;
    this.mix = cluster.mix;
    this.lastSeen = new int[mix.keys()][];
  }

  /** Starts a few sessions at once, which mostly use one key. */
  void crowd(int hotKey) {
    for (int i = world.random().nextInt(2, 6); i > 0 && sessions < MAX_SESSIONS; i--) {
      Service owner = cluster.ownerOf(hotKey);
      Service member = owner != null && world.chance(0.3) ? owner : world.pick(cluster.services);
      int length = world.random().nextInt(1, world.chance(mix.trading() ? 0.8 : 0.1) ? 30 : 8);
      long thinkNanos = world.between(MILLISECOND / 10, 100 * MILLISECOND);
      sessions++;
      play(
          new Session(
              member,
              drawThread(),
              hotKey,
              thinkNanos,
              world.chance(0.25),
              world.chance(mix.trading() ? 0.8 : 0.2)),
          length);
    }
    if (world.chance(0.5) && sessions < MAX_SESSIONS) {
      // The first burst often finds its keys cold, or does not know their owner yet.
      Service member = world.pick(cluster.services);
      long thread = drawThread();
      for (int i = 0; i < 3; i++) {
        world.after(world.between(1, 300 * MILLISECOND), () -> burst(member, thread, hotKey));
      }
    }
  }

  /** Makes calls in one instant, nearly all of them procedures, so that they run as a series. */
  private void burst(Service member, long thread, int hotKey) {
    for (int left = world.random().nextInt(3, 12); left > 0 && !stopped && member.up(); left--) {
      Request request = draw(world.pick(world.chance(0.1) ? mix.calls() : PROCEDURES), hotKey);
      // Keys of other owners break a series up, which a few should.
      for (int tries = 0; tries < 5 && !hasOwnerOf(request, hotKey); tries++) {
        request = draw(world.pick(PROCEDURES), hotKey);
      }
      mayGiveId(request, member, world.chance(0.1) ? OLDEST_ID_MILLIS : 100);
      sessions++;
      call(
          member.onThread(world.chance(0.1) ? drawThread() : thread), request, 3, () -> sessions--);
    }
  }

  /** Has a member save most keys at once every so often, which makes their owners pool commits. */
  void keepSaving() {
    Service member = world.pick(cluster.services);
    for (int key = 0; key < mix.keys() && member.up() && sessions < MAX_SESSIONS; key++) {
      Kind kind = world.chance(0.8) ? Kind.COMMAND : world.pick(mix.calls());
      Request request = draw(kind, key);
      mayGiveId(request, member, 100);
      sessions++;
      call(member.onThread(drawThread()), request, 3, () -> sessions--);
    }
    world.after(
        world.between(MILLISECOND, 150 * MILLISECOND),
        () -> {
          if (!stopped) {
            keepSaving();
          }
        });
  }

  private boolean hasOwnerOf(Request request, int hotKey) {
    return request.keys().stream().allMatch(key -> cluster.ownerOf(key) == cluster.ownerOf(hotKey));
  }

  void stop() {
    stopped = true;
  }

  boolean idle() {
    return sessions == 0;
  }

  Map<Request, RequestId> ids() {
    return ids;
  }

  private void play(Session session, int left) {
    if (left == 0 || stopped || !session.member.up()) {
      sessions--;
      return;
    }
    world.after(
        world
            .random()
            .nextLong(
                session.hasty ? session.thinkNanos / (mix.trading() ? 5 : 50) : session.thinkNanos),
        () -> {
          Kind kind = session.onlyReads ? Kind.GET : world.pick(mix.calls());
          Request request = draw(kind, session.hotKey);
          mayGiveId(request, session.member, OLDEST_ID_MILLIS);
          Service caller = session.member.onThread(session.thread);
          if (session.hasty && sessions < MAX_SESSIONS) {
            sessions++;
            call(caller, request, 3, () -> sessions--);
            play(session, left - 1);
          } else {
            call(caller, request, 3, () -> play(session, left - 1));
          }
        });
  }

  private void mayGiveId(Request request, Service member, long oldestMillis) {
    if (request.kind().writes() && world.chance(mix.callerIds())) {
      long issuedMillis = member.machine().peekWallMillis() - world.between(1, oldestMillis);
      ids.put(request, RequestId.of(request.number(), Instant.ofEpochMilli(issuedMillis)));
      if (world.chance(0.2)) {
        retrySoon(request, 0);
      }
      if (world.chance(0.2)) {
        askSoon(request);
      }
    }
  }

  private void call(Service member, Request request, int retries, Runnable then) {
    member.call(
        request,
        idOfTry(request),
        answer -> {
          if (answer != null && answer.retryId() != null) {
            ids.putIfAbsent(request, answer.retryId());
          }
          if (answer != null && answer.settled()) {
            List<int @Nullable []> seen = Rules.seenIn(answer.text());
            for (int i = 0; i < seen.size(); i++) {
              lastSeen[request.keys().get(i)] = seen.get(i);
            }
          }
          if (answer != null && answer.settled() && world.chance(mix.echoes())) {
            echo(request);
          }
          if (answer != null && request.kind().writes() && !stopped && world.chance(0.03)) {
            new Scanner(cluster, world.pick(request.keys())).readPage(null);
          }
          RequestId id = idOfTry(request);
          if (id != null && world.chance(0.3)) {
            world.pick(cluster.services).askAbout(request, id);
          }
          boolean open = answer == null || !answer.settled();
          if (retries > 0 && ids.containsKey(request) && world.chance(open ? 0.8 : 0.2)) {
            retrySoon(request, retries - 1);
          }
          then.run();
        });
  }

  /** Returns a request's id as one try has it. Its time may have been rounded, or lost. */
  @Nullable RequestId idOfTry(Request request) {
    RequestId id = ids.get(request);
    if (id == null || id.generated() || world.chance(0.5)) {
      return id;
    }
    long millis = id.issuedAtMillis();
    if (mix.losesTimeOf(request)) {
      return new RequestId(id.name(), 0, 0, millis + world.between(-30_000, 30_000));
    }
    // All tries of a request pass through the same column, which rounds or cuts to one unit.
    long unit = ROUNDING_MILLIS.get(request.number() / 2 % ROUNDING_MILLIS.size());
    long halfMillis = request.number() % 2 == 0 ? unit / 2 : 0;
    return new RequestId(id.name(), 0, 0, (millis + halfMillis) / unit * unit);
  }

  /** Reads from the heap just after an answer, which is when a stale value would show. */
  private void echo(Request request) {
    int key = world.chance(0.7) ? world.pick(request.keys()) : world.random().nextInt(mix.keys());
    // Any member may have a copy. Only a write is echoed at all of them, so that the echoes stay
    // few.
    boolean copied =
        cluster.readsBeforeCopies < MemberSettings.READS_BEFORE_COPIES && request.kind().writes();
    for (Service server : copied ? cluster.services : cluster.serversOf(key)) {
      sessions++;
      server.call(cluster.request(Kind.GET, Temper.WILLING, key), null, answer -> sessions--);
    }
  }

  /** Asks about a request while it is under way. */
  private void askSoon(Request request) {
    world.after(
        world.between(MILLISECOND, 100 * MILLISECOND),
        () -> {
          if (!stopped) {
            world
                .pick(cluster.services)
                .askAbout(request, Objects.requireNonNull(ids.get(request)));
          }
        });
  }

  private void retrySoon(Request request, int retries) {
    world.after(
        world.between(MILLISECOND / 10, 5 * SECOND),
        () -> {
          if (!stopped) {
            sessions++;
            call(
                world.pick(cluster.services).onThread(drawThread()),
                request,
                retries,
                () -> sessions--);
          }
        });
  }

  private Request draw(Kind kind, int hotKey) {
    int width =
        kind == Kind.TRANSFER
            ? 2
            : kind == Kind.TRANSACTION ? world.random().nextInt(1, Math.min(4, mix.keys()) + 1) : 1;
    List<Integer> keys =
        new ArrayList<>(
            List.of(
                world.chance(mix.market() ? 0.2 : 0.7)
                    ? hotKey
                    : world.random().nextInt(mix.keys())));
    while (keys.size() < width) {
      int key = drawFurtherKey(hotKey);
      if (!keys.contains(key)) {
        keys.add(world.random().nextInt(keys.size() + 1), key);
      }
    }
    boolean readOnly = kind == Kind.TRANSACTION && world.chance(0.4);
    List<Effect> effects =
        new ArrayList<>(
            keys.stream().map(key -> readOnly ? Effect.KEEP : drawEffect(kind)).toList());
    List<Long> lives = new ArrayList<>(Collections.nCopies(width, 0L));
    boolean procedure = kind == Kind.COMMAND || kind == Kind.TRANSFER || kind == Kind.TRANSACTION;
    for (int i = 0; i < width && mix.expiring(); i++) {
      lives.set(i, world.chance(0.5) ? world.between(1, LONGEST_LIFE_MILLIS) : 0);
      if (procedure && effects.get(i) == Effect.EXTEND && world.chance(0.3)) {
        boolean briefly = lives.get(i) != 0 && world.chance(0.8);
        effects.set(i, briefly ? Effect.EXTEND_BRIEFLY : Effect.EXTEND_FOR_GOOD);
      }
    }
    return new Request(
        cluster.nextRequestNumber(),
        kind,
        keys,
        effects,
        world.chance(0.3) ? Temper.MOODY : Temper.WILLING,
        kind == Kind.COMPARE_AND_SET ? lastSeen[keys.get(0)] : null,
        lives);
  }

  private int drawFurtherKey(int hotKey) {
    if (mix.market()) {
      return world.random().nextInt(1 + world.random().nextInt(mix.keys()));
    }
    return mix.trading() && world.chance(0.7)
        ? (hotKey + 1) % mix.keys()
        : world.random().nextInt(mix.keys());
  }

  private Effect drawEffect(Kind kind) {
    boolean deletes = mix.calls().contains(Kind.DELETE) && world.chance(0.1);
    return switch (kind) {
      case GET, PREFER, RELEASE, OWNER -> Effect.KEEP;
      case PUT, PUT_IF_ABSENT -> Effect.EXTEND;
      case DELETE, ERASE -> Effect.DELETE;
      case COMPARE_AND_SET, LAMBDA -> deletes ? Effect.DELETE : Effect.EXTEND;
      case COMMAND, TRANSFER, TRANSACTION ->
          deletes ? Effect.DELETE : world.chance(0.15) ? Effect.KEEP : Effect.EXTEND;
    };
  }

  /** Sessions share a few threads, so that one thread has calls of all kinds under way. */
  private long drawThread() {
    return world.random().nextInt(THREADS);
  }

  /** A hasty session makes each call without waiting for the one before. */
  private record Session(
      Service member, long thread, int hotKey, long thinkNanos, boolean onlyReads, boolean hasty) {}
}
