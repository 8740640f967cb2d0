package dev.leasehold.internal.feed;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One feed, one consumer's key and a coordinator, in memory and on a clock that a test moves. */
final class ScriptedFeed implements Clock {
  private static final String FEED = Feeds.eventsOf("sales");
  private static final int ITEMS_PER_CALL = 500;

  /** Each entry's version is its place in this list. */
  final List<FeedQuery.Entry> entries = new ArrayList<>();

  /** What handlers have finished, with repeats. An entry stands for each of its items. */
  final List<FeedQuery.Entry> handled = new ArrayList<>();

  final Set<FeedQuery.Entry> erased = new HashSet<>();
  final Set<Long> living = new HashSet<>();
  HistorySetting setting = Feeds.firstSetting(FEED);
  String clusterId = "first";
  byte[] stored;
  int dropped;
  int itemsPerEntry = 1;
  long shardWidth = 1L << 32;

  /** Whether a write can land between a load and its reply, so that workers race. */
  boolean loadsLag;

  /** Whether an entry comes just before each of the workers' ticks. */
  boolean publishesAtEachTick;

  private final List<Member> members = new ArrayList<>();
  private final Queue<Runnable> replies = new ArrayDeque<>();
  private final Queue<Map.Entry<Long, Runnable>> delayed =
      new PriorityQueue<>(Map.Entry.comparingByKey());
  private long nanos;

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / Timing.MILLISECOND_NANOS;
  }

  void publish(int count) {
    for (int i = 0; i < count; i++) {
      byte[] body = Wire.toBytes(out -> Wire.putNumber(out.writeByte(1), wallMillis()));
      entries.add(new FeedQuery.Entry(new Key("shop", "k" + i % 200), entries.size(), body));
    }
  }

  void runSeconds(int seconds) {
    for (long end = nanos + seconds * Timing.SECOND_NANOS; nanos < end; ) {
      nanos += Worker.TICK_NANOS;
      publish(publishesAtEachTick ? 1 : 0);
      members.stream().filter(member -> member.runs).forEach(member -> member.worker.tick());
      while (!delayed.isEmpty() && delayed.element().getKey() <= wallMillis()) {
        replies.add(delayed.remove().getValue());
      }
      while (!replies.isEmpty()) {
        replies.remove().run();
      }
    }
  }

  Member start(long id) {
    living.add(id);
    members.add(new Member(id));
    return members.get(members.size() - 1);
  }

  FeedQuery.Page page(FeedQuery query) {
    long to = Math.min(query.to(), (query.from() / shardWidth + 1) * shardWidth);
    int after = query.after() == null ? dropped : new Buffer(query.after()).readInt();
    List<FeedQuery.Entry> page = new ArrayList<>();
    int next = Math.max(after, dropped);
    for (; next < entries.size() && page.size() < query.limit(); next++) {
      long position = entries.get(next).key().position();
      if (position >= query.from() && position < to && !erased.contains(entries.get(next))) {
        page.add(entries.get(next));
      }
    }
    byte[] cursor = new Buffer(4).writeInt(next).toArray();
    byte[] start = new Buffer(4).writeInt(Math.max(after, dropped)).toArray();
    return new FeedQuery.Page(
        setting, to, page, start, cursor, next < entries.size(), after < dropped);
  }

  /** A process with one subscription. */
  final class Member implements FeedCalls, Recipient {
    final Worker worker;
    final long id;
    boolean runs = true;
    boolean leased = true;
    boolean hangs;
    boolean hangsInMissed;
    boolean isInMissed;
    boolean heedsInterrupts;
    int interrupts;
    private Progress running;
    Link link = Link.ANSWERING;
    Predicate<FeedQuery.Entry> isPoison = entry -> false;
    Predicate<FeedQuery.Entry> hangsOn = entry -> false;
    IntPredicate failsCall = number -> false;
    Runnable finish;
    int calls;
    int count;
    int read;
    int gaps;

    /** If it is set, pages wait here. */
    Queue<Runnable> latePages;

    /** How long a part's pages take to come. */
    IntUnaryOperator delayMillis = part -> 0;

    /** How many entries had been handled when it last heard of a gap. */
    int handledAtGap;

    Member(long id) {
      this.id = id;
      worker = new Worker(FEED, "billing", members.size() + 1, this, this, new Random(id));
    }

    @Override
    public void take(OptionalLong missed, List<Portion> batch, Progress progress) {
      gaps += missed.isPresent() ? 1 : 0;
      handledAtGap = missed.isPresent() ? handled.size() : handledAtGap;
      running = progress;
      if (missed.isEmpty()) {
        call(batch, 0, 0, progress);
        return;
      }
      isInMissed = true;
      finish =
          () -> {
            isInMissed = false;
            if (progress.reached(0, 0)) {
              call(batch, 0, 0, progress);
            } else {
              progress.ended(Ending.STOPPED);
            }
          };
      if (!hangsInMissed) {
        replies.add(finish);
      }
    }

    /** Handles the items from a place on, as many as one call takes. */
    private void call(List<Portion> portions, int firstEntry, int firstItem, Progress progress) {
      List<FeedQuery.Entry> batch = new ArrayList<>();
      int end = firstEntry * itemsPerEntry + firstItem;
      for (; end < portions.size() * itemsPerEntry && batch.size() < ITEMS_PER_CALL; end++) {
        Portion portion = portions.get(end / itemsPerEntry);
        if (end % itemsPerEntry >= portion.finished()) {
          batch.add(portion.entry());
        }
      }
      int entry = end / itemsPerEntry;
      int item = end % itemsPerEntry;
      finish =
          () -> {
            if (failsCall.test(++calls) || batch.stream().anyMatch(isPoison)) {
              progress.ended(Ending.FAILED);
              return;
            }
            handled.addAll(batch);
            count += batch.size();
            if (entry == portions.size()) {
              progress.ended(Ending.HANDLED);
            } else if (progress.reached(entry, item)) {
              call(portions, entry, item, progress);
            } else {
              progress.ended(Ending.STOPPED);
            }
          };
      if (!hangs && batch.stream().noneMatch(hangsOn)) {
        replies.add(finish);
      }
    }

    @Override
    public void interrupt() {
      interrupts++;
      if (heedsInterrupts) {
        Progress interrupted = running;
        replies.add(() -> interrupted.ended(Ending.FAILED));
      }
    }

    @Override
    public Clock clock() {
      return ScriptedFeed.this;
    }

    @Override
    public long member() {
      return id;
    }

    @Override
    public boolean isLeased() {
      return leased;
    }

    @Override
    public void read(PageRead wanted) {
      if (link != Link.ANSWERING) {
        return;
      }
      FeedQuery.Page page = page(wanted.query);
      read += page.entries().size();
      Runnable reply = () -> wanted.reply.accept(page);
      long millis = delayMillis.applyAsInt(Feeds.partOf(wanted.query.from()));
      if (millis > 0) {
        delayed.add(Map.entry(wallMillis() + millis, reply));
      } else {
        (latePages != null ? latePages : replies).add(reply);
      }
    }

    @Override
    public void load(String key, Consumer<Stored> reply) {
      byte[] asked = stored;
      replies.add(() -> reply.accept(new Stored(clusterId, loadsLag ? asked : stored)));
    }

    @Override
    public void replace(String key, byte[] expected, byte[] value, Consumer<Boolean> reply) {
      boolean matches = Arrays.equals(expected, stored);
      stored = matches ? value : stored;
      replies.add(() -> reply.accept(matches));
    }

    @Override
    public void checkLinks(Set<Integer> parts, Consumer<Map<Integer, Link>> reply) {
      replies.add(() -> reply.accept(parts.stream().collect(Collectors.toMap(i -> i, i -> link))));
    }

    @Override
    public void listMembers(Consumer<Set<Long>> reply) {
      replies.add(() -> reply.accept(Set.copyOf(living)));
    }
  }
}
