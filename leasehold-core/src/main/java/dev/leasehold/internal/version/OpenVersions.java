package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The subjects that one member uses, with or without declared versions. A use is noted here before
 * its entry is read, so that a switch either finds the member or is found by it. Any thread may
 * call it.
 */
public final class OpenVersions {
  /** A program may make up its topics' names as it runs. */
  private static final int MOST_NOTED = 2 * Limits.MAX_TABLES;

  /** {@code user} is a codec, or a tool. */
  private record Opening(Subject subject, Object user) {}

  private final Map<Opening, VersionUse> declared = new ConcurrentHashMap<>();
  private final Map<Opening, Usage> others = new ConcurrentHashMap<>();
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
    VersionUse fresh = new VersionUse(subject, codec);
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

  /** Says how this member uses a subject. */
  public List<Usage> describe(Subject subject) {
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
