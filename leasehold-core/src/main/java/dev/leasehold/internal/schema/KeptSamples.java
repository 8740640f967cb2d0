package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.Sample;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The {@linkplain Sample samples} of all admitted builds, for one form. They are stored among the
 * aliases of its line, which earlier releases keep and make nothing of.
 */
final class KeptSamples {
  private static final String PREFIX = "samples ";
  private static final int SAMPLE_BYTES = 3 * Sample.DIGEST_BYTES;

  private final Set<Sample> samples = new LinkedHashSet<>();

  KeptSamples(Collection<String> aliases) {
    aliases.stream().filter(KeptSamples::isOne).forEach(this::read);
  }

  static boolean isOne(String alias) {
    return alias.startsWith(PREFIX);
  }

  /**
   * Takes in a build's samples, and returns those that contradict an earlier build's.
   *
   * @param count how many to take. Beyond twice as many in all, the oldest make room
   */
  List<Sample> add(KeptSamples build, int count) {
    List<Sample> contrary = contrary(samples, build.samples);
    samples.addAll(contrary);
    build.samples.stream().limit(count).forEach(samples::add);
    if (samples.size() > 2 * count) {
      makeRoom(build.samples, 2 * count);
    }
    return contrary;
  }

  /** Both sides of an accepted change stay, so that either build can come back. */
  private void makeRoom(Set<Sample> current, int most) {
    Map<Long, Long> counts =
        samples.stream()
            .flatMap(each -> Stream.of(each.wholeValue(), each.json()))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    samples.stream()
        .filter(each -> !current.contains(each))
        .filter(each -> counts.getOrDefault(each.wholeValue(), 0L) == 1)
        .filter(each -> counts.getOrDefault(each.json(), 0L) == 1)
        .limit(samples.size() - most)
        .toList()
        .forEach(samples::remove);
  }

  /** Returns those in which a known value has other JSON, or known JSON has another value. */
  private static List<Sample> contrary(Set<Sample> known, Set<Sample> own) {
    Set<Sample> lacked = new HashSet<>(known);
    own.forEach(lacked::remove);
    Set<Long> written = new HashSet<>();
    Set<Long> read = new HashSet<>();
    Set<Long> readings = new HashSet<>();
    for (Sample each : lacked) {
      written.add(each.wholeValue());
      read.add(each.json());
    }
    known.forEach(each -> readings.add(Digest.mix(each.json(), each.value())));
    return own.stream()
        .filter(each -> !known.contains(each))
        .filter(
            each ->
                written.contains(each.wholeValue())
                    || (read.contains(each.json())
                        && !readings.contains(Digest.mix(each.json(), each.value()))))
        .toList();
  }

  List<String> toAliases() {
    return aliasesOf(samples);
  }

  static List<String> aliasesOf(Collection<Sample> all) {
    ByteBuffer bytes = ByteBuffer.allocate(all.size() * SAMPLE_BYTES);
    for (Sample each : all) {
      for (long digest : new long[] {each.value(), each.identity(), each.json()}) {
        bytes.putShort((short) (digest >>> Integer.SIZE)).putInt((int) digest);
      }
    }
    return all.isEmpty()
        ? List.of()
        : List.of(PREFIX + Base64.getEncoder().encodeToString(bytes.array()));
  }

  private void read(String alias) {
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(Base64.getDecoder().decode(alias.substring(PREFIX.length())));
      while (bytes.remaining() >= SAMPLE_BYTES) {
        samples.add(new Sample(digestIn(bytes), digestIn(bytes), digestIn(bytes)));
      }
    } catch (IllegalArgumentException e) {
      throw EntryMerge.refusal("The samples in the table's entry cannot be read: %s", e);
    }
  }

  private static long digestIn(ByteBuffer bytes) {
    return ((long) bytes.getShort() << Integer.SIZE) | Integer.toUnsignedLong(bytes.getInt());
  }
}
