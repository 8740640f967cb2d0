package dev.leasehold.internal.migrate;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.peer.TrialMessage.AskUsage;
import dev.leasehold.internal.peer.TrialMessage.UsageIs;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.Range;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Usage;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the other members that had a lease at one time used a subject. */
public final class Users {
  private record User(Address member, Usage usage) {
    Range range() {
      return Objects.requireNonNull(usage.range());
    }
  }

  private final Subject subject;
  private final List<User> all = new ArrayList<>();
  private final Set<Address> silent;

  /** Asks them. */
  public Users(ClusterAccess cluster, Subject subject) {
    this.subject = subject;
    TrialCall.Answers answers =
        Patience.with(() -> cluster.ask(null, subject, number -> new AskUsage(number, subject)));
    silent = answers.silent();
    answers
        .given()
        .forEach(
            (member, answer) -> {
              if (answer instanceof UsageIs told) {
                told.usages().forEach(usage -> all.add(new User(member, usage)));
              }
            });
  }

  private Stream<User> builds() {
    return all.stream().filter(user -> user.usage.range() != null);
  }

  private Stream<User> declaring() {
    return builds().filter(user -> !user.range().equals(Range.NONE));
  }

  /** Returns the kind of the versioned codecs, if there are any. */
  Optional<String> kind() {
    return declaring().map(user -> user.usage.kind()).findAny();
  }

  /** Returns the members that can convert to a version, those with the most versions first. */
  List<Address> converters(int version) {
    List<User> able = declaring().filter(user -> user.range().reads(version)).toList();
    int most = able.stream().mapToInt(Users::breadth).max().orElse(0);
    return able.stream()
        .filter(user -> breadth(user) == most)
        .map(User::member)
        .distinct()
        .toList();
  }

  /** Whether some build runs, and every member has said that it cannot convert to a version. */
  boolean surelyLack(int version) {
    return silent.isEmpty() && builds().findAny().isPresent() && converters(version).isEmpty();
  }

  /**
   * The same for a way up. Only those whose newest version it is can store it as its class does.
   */
  List<Address> raisers(int from, int version) {
    List<Address> exact =
        newestAt(version)
            .filter(user -> user.range().reads(from))
            .map(User::member)
            .distinct()
            .toList();
    return exact.isEmpty() ? converters(version) : exact;
  }

  private static int breadth(User user) {
    return user.range().newest() - user.range().oldest();
  }

  /** Whether a member has not answered, and so may use the subject in any way. */
  public boolean haveSilent() {
    return !silent.isEmpty();
  }

  /** Whether a build has a version from which no function leads down to an earlier one. */
  boolean lackWayBack(int from, int to) {
    return declaring().anyMatch(user -> user.range().reads(from) && !user.range().writes(to));
  }

  /** Returns the layout of a version, if that is any build's newest. */
  @Nullable Layout layoutOf(int version) {
    return newestAt(version).map(Users::layoutOf).findFirst().orElse(null);
  }

  /**
   * Returns the fields of the builds without versions, if any has told them. A consumer whose class
   * has another name than the codec's may have only those that it needs, and is left out.
   */
  public Optional<Layout> undeclaredLayout(VersionedCodec<?> codec) {
    List<String> names = List.of("", codec.plain.toString());
    return builds()
        .filter(user -> user.range().equals(Range.NONE) && !user.usage.layout().isEmpty())
        .filter(user -> names.contains(user.usage.consumedAs()))
        .map(Users::layoutOf)
        .reduce(Layout::or);
  }

  /** Whether a member uses it with declared versions. */
  boolean haveDeclaring() {
    return declaring().findAny().isPresent();
  }

  private static Layout layoutOf(User user) {
    return Layout.ofLines(user.usage.layout());
  }

  /** Returns a member whose newest version is this one, if there is any. */
  Optional<Address> memberAt(int version) {
    return newestAt(version).map(User::member).findFirst();
  }

  private Stream<User> newestAt(int version) {
    return declaring().filter(user -> user.range().newest() == version);
  }

  /** Returns the topics and timers that any member stores with the same codec. */
  public List<Subject> companions() {
    return all.stream().flatMap(user -> user.usage.companions().stream()).distinct().toList();
  }

  /**
   * Says why a version cannot be written yet.
   *
   * @param kind of the versioned codec. A consumer that takes events as texts or bytes is no build
   *     of their class
   */
  public Optional<String> obstacleTo(int version, String kind) {
    Layout first = layoutOf(version);
    Stream<String> lacking =
        builds()
            .filter(user -> subject.kind() != Subject.Kind.TOPIC || user.usage.kind().equals(kind))
            .filter(user -> !user.range().writes(version))
            .map(
                user ->
                    "the member at %s %s"
                        .formatted(
                            user.member,
                            user.range().reads(version)
                                ? "has no function down to version " + version
                                : "has " + user.range()));
    Stream<String> differing =
        newestAt(version)
            .filter(user -> layoutOf(user).differenceFrom(Objects.requireNonNull(first)) != null)
            .map(
                user ->
                    "the member at %s has another version %d than others, with a difference in %s"
                        .formatted(
                            user.member,
                            version,
                            layoutOf(user).differenceFrom(Objects.requireNonNull(first))));
    return Stream.of(lacking, differing, silence()).flatMap(each -> each).findFirst();
  }

  /** Says who may still store another version. */
  Optional<String> stillWritingOtherThan(int version) {
    Stream<String> behind =
        all.stream()
            .filter(
                user ->
                    subject.kind() != Subject.Kind.TOPIC || !Range.NONE.equals(user.usage.range()))
            .filter(user -> !Objects.equals(user.usage.written(), version))
            .map(
                user ->
                    "the %s at %s may still write another version"
                        .formatted(user.usage.range() == null ? "command" : "member", user.member));
    return Stream.concat(behind, silence()).findFirst();
  }

  private Stream<String> silence() {
    return silent.stream().map(member -> "the member at " + member + " does not answer");
  }
}
