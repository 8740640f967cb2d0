package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.copy.CopyMessage;
import dev.leasehold.internal.inspect.Departure;
import dev.leasehold.internal.inspect.Holding;
import dev.leasehold.internal.inspect.InspectMessages.AskSlowCalls;
import dev.leasehold.internal.inspect.InspectMessages.Describe;
import dev.leasehold.internal.inspect.InspectMessages.Description;
import dev.leasehold.internal.inspect.InspectMessages.Evict;
import dev.leasehold.internal.inspect.InspectMessages.Explain;
import dev.leasehold.internal.inspect.InspectMessages.Explanation;
import dev.leasehold.internal.inspect.InspectMessages.HotKeys;
import dev.leasehold.internal.inspect.InspectMessages.Watch;
import dev.leasehold.internal.inspect.KeyRate;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.key.Traffic;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers an operator's commands. No question takes a key, or counts as a use of one. */
public final class Inspector {
  /** Of each kind. One more pushes out the oldest, whose command has most likely given up. */
  private static final int MAX_WAITING = 32;

  private final Context context;
  private final OwnedKeys owned;
  private final Agenda agenda;
  private final Ownership ownership;
  private final BiConsumer<Key, Runnable> whenUnseen;
  private final Queue<Consumer<Message>> watchers = new ArrayDeque<>();
  private final Map<Long, Call> storeCalls = new LinkedHashMap<>();
  private final Timer samplerTimer = Timer.of(this::sample);
  private @Nullable HotKeySampler sampler;

  Inspector(
      Context context,
      OwnedKeys owned,
      Agenda agenda,
      Ownership ownership,
      BiConsumer<Key, Runnable> whenUnseen) {
    this.whenUnseen = whenUnseen;
    this.context = context;
    this.owned = owned;
    this.agenda = agenda;
    this.ownership = ownership;
  }

  public void receive(Address from, Request request) {
    Message body = request.body();
    Consumer<Message> reply = answer -> context.env.send(from, new Reply(request.call(), answer));
    if (body instanceof Describe) {
      reply.accept(describe());
    } else if (body instanceof Explain explain) {
      reply.accept(explain(explain.key()));
    } else if (body instanceof Evict evict) {
      whenUnseen.accept(evict.key(), () -> evict(evict, reply));
    } else if (body instanceof AskSlowCalls question) {
      reply.accept(context.counters.slowLog.answer(question, context.now()));
    } else if (body instanceof Watch) {
      watch(reply);
    } else if (body instanceof ReadKey read) {
      relay(
          reply,
          done -> context.store().read(read.key(), reading -> done.accept(new KeyRead(reading))));
    } else if (body instanceof FindReceipt find) {
      relay(
          reply,
          done ->
              context
                  .store()
                  .findReceipt(
                      find.key(), find.id(), found -> done.accept(new ReceiptFound(found))));
    }
  }

  private void evict(Evict evict, Consumer<Message> reply) {
    if (member() != 0 && member() == evict.member()) {
      ownership.recalled(evict.key(), evict.epoch(), Departure.Reason.EVICTED);
    }
    reply.accept(explain(evict.key()));
  }

  void called(Key key, boolean local) {
    if (sampler != null) {
      sampler.called(key, local);
    }
  }

  void answered(Job job) {
    ran(job.key(), job.ranNanos);
  }

  void ran(Key key, long nanos) {
    if (sampler != null && nanos > 0) {
      sampler.ran(key, nanos);
    }
  }

  /** The reads that a copy answers never reach the owner, so its renewal counts as one call. */
  public void renewed(CopyMessage.Renew renew) {
    if (sampler != null) {
      renew.copies().forEach(copy -> called(copy.key(), false));
    }
  }

  private void sample(long nowNanos) {
    HotKeySampler running = Objects.requireNonNull(sampler);
    List<KeyRate> rates = running.step(nowNanos);
    if (rates == null) {
      context.timers.set(samplerTimer, running.nextStepNanos());
      return;
    }
    watchers.forEach(reply -> reply.accept(new HotKeys(rates)));
    watchers.clear();
    sampler = null;
  }

  private void watch(Consumer<Message> reply) {
    if (watchers.size() == MAX_WAITING) {
      watchers.remove();
    }
    watchers.add(reply);
    if (sampler == null) {
      sampler = new HotKeySampler(owned, context.now());
      context.timers.set(samplerTimer, 0);
    }
  }

  private void relay(Consumer<Message> reply, Function<Consumer<Message>, Call> ask) {
    if (!context.hasStore()) {
      return;
    }
    if (storeCalls.size() == MAX_WAITING) {
      Iterator<Call> oldest = storeCalls.values().iterator();
      oldest.next().cancel();
      oldest.remove();
    }
    long number = context.nextNumber();
    storeCalls.put(number, ask.apply(reply.andThen(answer -> storeCalls.remove(number))));
  }

  private long member() {
    return context.joined() ? context.self().id() : 0;
  }

  private Description describe() {
    return new Description(
        member(),
        owned.size(),
        owned.bytes(),
        context.settings.maxMemoryBytes(),
        agenda.size(),
        context.counters.get(Counter.MOVES),
        context.counters.get(Counter.EVICTIONS),
        context.counters.get(Counter.EXPIRIES));
  }

  private Explanation explain(Key key) {
    Entry entry = owned.get(key);
    return new Explanation(entry == null ? null : holding(entry), ownership.departures.of(key));
  }

  private Holding holding(Entry entry) {
    KeyState state = entry.state();
    int queued = state == null ? 0 : state.queue.all().size();
    Traffic traffic = entry.traffic;
    Traffic.Vote vote = traffic == null ? new Traffic.Vote(0, 0, 0) : traffic.vote();
    return new Holding(
        state(entry),
        entry.epoch(),
        entry.version(),
        queued,
        state == null ? 0 : state.jobs().size() - queued,
        context.settings.movePolicy(),
        vote.candidate() != 0,
        vote.lead() > 0 ? vote.candidate() : 0,
        vote.lead(),
        vote.bar());
  }

  private Holding.State state(Entry entry) {
    KeyState state = entry.state();
    if (!entry.loaded()) {
      return entry.epoch() == 0 ? Holding.State.ACQUIRING : Holding.State.CLAIMING;
    } else if (!entry.isLeased(context.env.clock())) {
      return Holding.State.LEASE_LAPSED;
    } else if (state == null) {
      return Holding.State.SERVING;
    }
    return switch (state.hold()) {
      case LENT -> Holding.State.LENT;
      case RESERVED -> Holding.State.RESERVED;
      case FREE, COMPUTING, SHARED ->
          state.heir() == null ? Holding.State.SERVING : Holding.State.MOVING;
    };
  }
}
