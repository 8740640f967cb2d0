package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that one member uses, with or without declared versions. A use is noted here before
 * its entry is read, so that a switch either finds the member or is found by it. Any thread may
 * call it.
 */
public final class OpenVersions {
  /** A program may make up its topics' names as it runs. */
  private static final int MOST_NOTED = 2 * Limits.MAX_TABLES;

  /** Its one usage has the tables whose entries the member has begun as its companions. */
  public static final Subject BEGUN = Subject.table("leasehold.begun");

  /** {@code user} is a codec, or a tool. */
  private record Opening(Subject subject, Object user) {}

  private final Map<Opening, VersionUse> declared = new ConcurrentHashMap<>();
  private final Map<Opening, Usage> others = new ConcurrentHashMap<>();
  private final Set<Subject> begun = ConcurrentHashMap.newKeySet();
  private final Map<Subject, String> lost = new ConcurrentHashMap<>();
  private final AtomicLong leaseChanges = new AtomicLong();
  private final Queue<Runnable> rechecks = new ConcurrentLinkedQueue<>();
  private volatile Consumer<VersionUse> follower = use -> {};

  /** Names what gets a new use its entry. */
  public void followBy(Consumer<VersionUse> action) {
    follower = action;
  }

  /** Returns a use, which is new unless this member has had it. */
  public VersionUse open(Subject subject, VersionedCodec<?> codec) {
    Opening opening = new Opening(subject, codec);
    VersionUse use = declared.get(opening);
    if (use != null) {
      return use;
    }
    VersionUse fresh =
        new VersionUse(subject, subject.kind() == Subject.Kind.TABLE ? codec.forOneTable() : codec);
    use = declared.putIfAbsent(opening, fresh);
    if (use == null) {
      follower.accept(fresh);
    }
    return use == null ? fresh : use;
  }

  /** Notes a codec without versions. */
  public void note(Subject subject, Codec<?> codec) {
    others.putIfAbsent(new Opening(subject, codec), Usage.undeclared(codec.kind(), List.of(), ""));
  }

  /** Notes one with its fields, which no entry lists for a topic or for timers. */
  public void noteFields(Subject subject, JsonCodec<?> codec, boolean writes) {
    Opening opening = new Opening(subject, codec);
    Usage known = others.get(opening);
    if (known == null
        ? others.size() < MOST_NOTED
        : known.layout().isEmpty() || (writes && !known.consumedAs().isEmpty())) {
      String consumedAs = writes ? "" : codec.toString();
      others.put(opening, Usage.undeclared(codec.kind(), Layout.of(codec).lines(), consumedAs));
    }
  }

  /** Notes the version in which a tool stores, or null before it has read the entry. */
  public void noteTool(Subject subject, Object tool, @Nullable Integer written) {
    others.put(new Opening(subject, tool), Usage.ofTool(written));
  }

  /** Forgets a codec that has been refused, or a tool that has finished. */
  public void forget(Subject subject, Object user) {
    declared.remove(new Opening(subject, user));
    others.remove(new Opening(subject, user));
  }

  /** Returns a subject's uses that have not been refused. */
  public List<VersionUse> usesOf(Subject subject) {
    return declared.values().stream()
        .filter(use -> use.subject.equals(subject) && use.refusal() == null)
        .toList();
  }

  /** Returns the versions that this member writes with a codec, for each of its subjects. */
  public Stream<Integer> writtenWith(VersionedCodec<?> codec) {
    return declared.values().stream()
        .filter(use -> use.codec.equals(codec))
        .flatMap(use -> Stream.ofNullable(use.written()));
  }

  /** Notes that this member has found no entry for a table. */
  public void noteBegun(Subject table) {
    begun.add(table);
  }

  /** Notes that a subject has refused this member after it was opened. Returns false if it had. */
  public boolean noteLost(Subject subject, String refusal) {
    return lost.putIfAbsent(subject, refusal) == null;
  }

  /** Says for each such subject why the member is not live. */
  public List<String> losses() {
    return lost.values().stream()
        .map(refusal -> "It is not live, since it was away during a migration. " + refusal + ".")
        .toList();
  }

  public void lostLease() {
    leaseChanges.incrementAndGet();
  }

  /** Hears that the member has a new lease. */
  public void joined() {
    leaseChanges.incrementAndGet();
    rechecks.forEach(Runnable::run);
  }

  /** Returns how often one of those has happened. */
  public long leaseChanges() {
    return leaseChanges.get();
  }

  /** Names something that must look for a switch under each new lease. It must be brief. */
  public void afterEachJoin(Runnable recheck) {
    rechecks.add(recheck);
  }

  public List<Subject> begun() {
    return List.copyOf(begun);
  }

  /** Says how this member uses a subject. */
  public List<Usage> describe(Subject subject) {
    if (subject.equals(BEGUN)) {
      return List.of(new Usage("", null, null, List.of(), begun(), ""));
    }
    List<Usage> all = new ArrayList<>();
    others.forEach(
        (opening, usage) ->
            all.addAll(opening.subject.equals(subject) ? List.of(usage) : List.of()));
    for (VersionUse use : usesOf(subject)) {
      VersionedCodec<?> codec = use.codec;
      List<Subject> companions =
          declared.keySet().stream()
              .filter(each -> each.subject.kind() != Subject.Kind.TABLE && each.user.equals(codec))
              .map(Opening::subject)
              .toList();
      all.add(
          new Usage(
              codec.kind(), codec.range, use.written(), codec.layout.lines(), companions, ""));
    }
    return all;
  }
}
