package dev.leasehold.internal.call;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.CensusMessage.DoYouLack;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.schema.ReturnedFields;
import dev.leasehold.internal.schema.Rollout;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks every member that has a lease whether it lacks a held field, and has the entry allow the
 * field if none does. Silence counts as lacking it. It runs only while writes wait for it, and
 * begins with the member that stood in the way last time, so a refusal normally costs one question.
 */
final class Census extends Timer implements FleetList.Asker {
  private static final int FIRST_WAVE = 4;
  private static final int LARGEST_WAVE = 64;

  /** No thread has this id, so the entry's write waits behind no caller's. */
  private static final long NO_THREAD = -1;

  private enum Stage {
    IDLE,
    ASKING_SUSPECT,
    LISTING,
    ASKING_ALL,
    ALLOWING
  }

  /** How a census has ended. */
  enum Verdict {
    ALLOWED,
    HELD,
    /** It is held, and for another reason than refusals have given so far. */
    HELD_ANEW
  }

  private final Router router;
  private final Context context;

  /** Null if it only asks, and leaves the hold as it is. */
  private final @Nullable TableSchema schema;

  private final DoYouLack question;
  private final String path;
  private final Queue<Address> unasked = new ArrayDeque<>();
  private final Set<Address> unanswered = new LinkedHashSet<>();
  private List<Consumer<Verdict>> waiting = new ArrayList<>();
  private Stage stage = Stage.IDLE;
  private @Nullable Address suspect;
  private boolean wasSilent;
  private int wave;
  private String obstacle = "";
  private boolean isLacked;

  /** The field's count of arrivals, as it was at some time before the members were listed. */
  private long arrivals;

  Census(Router router, @Nullable TableSchema schema, DoYouLack question) {
    this.router = router;
    this.schema = schema;
    this.question = question;
    path = ReturnedFields.pathOf(question.path());
    context = router.context;
  }

  void await(Consumer<Verdict> then) {
    waiting.add(then);
    Address first = suspect;
    if (stage == Stage.IDLE && (first == null || cannotAnswer(first))) {
      list();
    } else if (stage == Stage.IDLE && first != null) {
      enter(Stage.ASKING_SUSPECT, Tuning.PING_NANOS);
      ask(first);
    }
  }

  /** Returns why the field was last found to be held. */
  String obstacle() {
    return obstacle;
  }

  /** Whether that was a member's answer, and not the want of one. */
  boolean isLacked() {
    return isLacked;
  }

  private void list() {
    enter(Stage.LISTING, Tuning.RESEND_NANOS);
    router.fleet.list(this);
  }

  @Override
  public void listed(List<Member> members) {
    unanswered.clear();
    Address first = suspect;
    if (first != null
        && cannotAnswer(first)
        && members.stream().anyMatch(each -> each.address().equals(first))) {
      ask(first); // If it has only lost its connection, this makes a new one.
      holdForSilence(first);
      return;
    }
    members.stream().map(Member::address).filter(at -> !context.isSelf(at)).forEach(unasked::add);
    wave = FIRST_WAVE;
    askWave();
  }

  private void askWave() {
    if (unasked.isEmpty()) {
      if (schema == null) {
        end(Verdict.ALLOWED);
      } else {
        allow(schema);
      }
      return;
    }
    enter(Stage.ASKING_ALL, Tuning.RESEND_NANOS);
    for (int i = 0; i < wave && !unasked.isEmpty(); i++) {
      ask(unasked.remove());
    }
    wave = Math.min(wave * FIRST_WAVE, LARGEST_WAVE);
  }

  private void ask(Address member) {
    unanswered.add(member);
    context.env.send(member, question);
  }

  void heard(Address from, boolean lacks) {
    if (!unanswered.remove(from)) {
      return;
    }
    if (lacks) {
      suspect = from;
      wasSilent = false;
      isLacked = true;
      hold("the member at " + from + " lacks it");
    } else if (stage == Stage.ASKING_SUSPECT) {
      list();
    } else if (stage == Stage.ASKING_ALL && unanswered.isEmpty()) {
      askWave();
    }
  }

  @Override
  protected void due(long nowNanos) {
    if (stage == Stage.ASKING_SUSPECT) {
      list();
    } else if (stage == Stage.LISTING) {
      hold("the coordinator has not listed the members");
    } else {
      holdForSilence(unanswered.iterator().next());
    }
  }

  /** Whether the suspect was silent last time, and has no connection now. */
  private boolean cannotAnswer(Address member) {
    return wasSilent && !context.env.isConnected(member);
  }

  private void holdForSilence(Address member) {
    suspect = member;
    wasSilent = true;
    hold("the member at " + member + " is silent");
  }

  /** The write passes this member's lines, which the writes that wait for it may fill. */
  private void allow(TableSchema schema) {
    stage = Stage.ALLOWING;
    suspect = null;
    context.timers.cancel(this);
    long counted = arrivals;
    Logic logic =
        cells -> {
          Cell<byte[]> entry = cells.at(0);
          byte[] stored = entry.get();
          entry.set(Rollout.allowing(stored, path, counted));
          long now = ReturnedFields.arrivals(SchemaEntry.of(stored), path);
          return now == counted ? Value.ABSENT : Value.encode(Codecs.int64(), now);
        };
    String name = "allow-" + router.host.member() + "-" + context.nextNumber();
    Stamp stamp = new Stamp(new RequestId(name, 0, 0, context.env.clock().issueMillis()), true, 0);
    WriteCall write =
        new WriteCall(
            router,
            Change.running(List.of(schema.key), Codecs.bytes(), stamp, null, Value.ABSENT, logic),
            NO_THREAD,
            Completion.of(
                result -> written(schema, result.decodeWhole(Codecs.int64())),
                () -> hold(schema.key + " could not be written")));
    router.order.add(write);
    write.admittedNanos = context.now();
    router.start(write, write.admittedNanos + context.settings.timeoutNanos());
  }

  private void written(TableSchema schema, @Nullable Long otherArrivals) {
    if (otherArrivals == null) {
      schema.held.allowed(path);
      end(Verdict.ALLOWED);
    } else {
      arrivals = otherArrivals;
      list();
    }
  }

  private void enter(Stage next, long patienceNanos) {
    stage = next;
    isLacked = false;
    long nowNanos = context.now();
    context.timers.set(this, nowNanos + patienceNanos + router.peers.slownessNanos(nowNanos));
  }

  private void hold(String reason) {
    obstacle = reason;
    boolean isNew = schema != null && schema.held.blame(path, reason);
    end(isNew ? Verdict.HELD_ANEW : Verdict.HELD);
  }

  private void end(Verdict verdict) {
    stage = Stage.IDLE;
    context.timers.cancel(this);
    router.fleet.forget(this);
    unasked.clear();
    unanswered.clear();
    List<Consumer<Verdict>> told = waiting;
    waiting = new ArrayList<>();
    told.forEach(each -> each.accept(verdict));
  }
}
