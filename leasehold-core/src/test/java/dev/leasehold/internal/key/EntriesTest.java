package dev.leasehold.internal.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table whose keys are stowed and woken must behave as a map does, in bounded memory. */
class EntriesTest {
  private static final int CHUNK_BYTES = 1 << 20;

  private final TestTable table = new TestTable(48 << 20, CHUNK_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void itAnswersAsAMapDoesWhileItGrowsAndShrinks(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestTable tested = new TestTable(seed % 2 == 0 ? 16 << 10 : 4 << 20, 256 << 10);
    Map<String, byte[]> model = new HashMap<>();
    List<String> names = IntStream.range(0, 3000).mapToObj(EntriesTest::oddName).toList();
    for (int phase = 0; phase < 12; phase++) {
      int largest = List.of(20, 200, 3000, 70_000).get(random.nextInt(4));
      double removals = phase % 3 == 2 ? 0.95 : 0.1;
      for (int step = 0; step < 8000; step++) {
        String name = names.get(random.nextInt(names.size()));
        if (random.nextDouble() >= removals) {
          byte[] value = new byte[random.nextInt(1 + random.nextInt(largest))];
          random.nextBytes(value);
          model.put(name, random.nextInt(20) == 0 ? null : value);
          tested.write(name, model.get(name));
        } else if (model.containsKey(name)) {
          model.remove(name);
          tested.remove(name);
        }
        if (random.nextInt(4) == 0) {
          tested.endTurn();
        }
        assertAgree(tested, model, names.get(random.nextInt(names.size())));
      }
      tested.settle();
      names.forEach(name -> assertAgree(tested, model, name));
      List<String> walked = new ArrayList<>();
      tested.entries.names().forEachRemaining(walked::add);
      assertThat(walked).hasSameSizeAs(model.keySet());
      assertThat(new HashSet<>(walked)).isEqualTo(model.keySet());
      assertThat(names).anyMatch(tested::isStowed);
      assertThat(tested.stower.leewayBytes()).isNotNegative();
    }
    model.keySet().forEach(tested::remove);
    tested.settle();
    assertThat(tested.stowedBytes()).isZero();
    assertThat(tested.stower.leewayBytes()).isZero();
  }

  private static void assertAgree(TestTable tested, Map<String, byte[]> model, String name) {
    assertThat(tested.entries.containsKey(name)).isEqualTo(model.containsKey(name));
    assertThat(tested.read(name))
        .isEqualTo(model.containsKey(name) ? model.get(name) : Entry.HIDDEN);
  }

  /** "Aa" and "BB" have one hash code, so up to 32 of the last kind share theirs. */
  private static String oddName(int number) {
    return switch (number % 6) {
      case 0 -> "é" + number;
      case 1 -> "剣😀" + number;
      case 2 -> "\0\ud800" + number;
      case 3 -> "x".repeat(1000) + number;
      case 4 -> "" + number;
      default -> Integer.toBinaryString(number / 6).replace("0", "Aa").replace("1", "BB");
    };
  }

  @Test
  void aKeyIsWokenAsItWasStowed() {
    Entry before = table.write("k", "\"v\"".getBytes(UTF_8));
    before.epoch = Long.MAX_VALUE;
    before.version = 1L << 40;
    before.ledger = new byte[] {1, 2, 3};
    before.listAbsent(true);
    before.addCredit(2);
    before.used();
    Traffic traffic = new Traffic(1000, -5);
    for (int call = 1; call <= 90; call++) {
      traffic.remote(call < 80 ? -call % 3 : 7, call * 20L * Timing.MILLISECOND_NANOS);
      traffic.closeWindow(call * 20L * Timing.MILLISECOND_NANOS, 500 + call);
      traffic.written(7, Timing.SECOND_NANOS);
      traffic.read(7, Timing.SECOND_NANOS);
      traffic.local(call % 10 / 9);
      before.traffic = traffic;
      table.entries.stow("k", before, new Buffer(0), 1000);
      assertThat(table.isStowed("k")).isTrue();
      Entry after = Objects.requireNonNull(table.entries.get("k"));
      assertThat(after).usingRecursiveComparison().ignoringFields("window").isEqualTo(before);
      before = after;
    }
  }

  @Test
  void anIdleKeyTakesUnder100BytesBeyondItsNameAndValueAndGivesThemBack() {
    int keys = 100_000;
    for (int i = 0; i < keys; i++) {
      table.write("player-" + (100_000 + i), new byte[512]);
      table.endTurn();
    }
    assertThat(table.stowedBytes() / keys - 512 - 13).isBetween(20L, 99L);

    // Every value changes its size, so that no hole is ever filled.
    for (int i = 0; i < keys; i++) {
      table.write("player-" + (100_000 + i * 7 % keys), new byte[400]);
      table.endTurn();
    }
    assertThat(table.stowedBytes() / keys - 400 - 13).isBetween(20L, 99L);

    for (int i = 1000; i < keys; i++) {
      table.remove("player-" + (100_000 + i * 7 % keys));
    }
    table.settle();
    assertThat(table.stowedBytes()).isLessThan(1000 * 600);
  }

  @Test
  void aTableWithFewKeysTakesLittle() {
    TestTable small = new TestTable(16 << 10, CHUNK_BYTES);
    small.write("k", new byte[100]);
    small.settle();
    assertThat(small.isStowed("k")).isTrue();
    assertThat(small.stowedBytes()).isLessThan(2000);
  }

  @Test
  void aStowedKeyShowsNothingOnceItsLeaseHasRunOutOrEnded() {
    stow("k");
    assertThat(table.read("k")).isNotSameAs(Entry.HIDDEN);
    table.env.wallAheadMillis = Timing.LEASE_NANOS / Timing.MILLISECOND_NANOS;
    assertThat(table.read("k")).isSameAs(Entry.HIDDEN);
    table.env.wallAheadMillis = 0;
    table.env.nanos += Timing.LEASE_NANOS;
    assertThat(table.read("k")).isSameAs(Entry.HIDDEN);
    table.pass(0);
    assertThat(table.read("k")).isNotSameAs(Entry.HIDDEN);
    table.lease.end();
    assertThat(table.read("k")).isSameAs(Entry.HIDDEN);
  }

  @Test
  void theEntryThatAReaderHoldsShowsNothingOnceItsKeyIsStowed() {
    Entry held = stow("k");
    assertThat(held.read("t", "k", table.env, Codecs.bytes())).isSameAs(Entry.HIDDEN);
  }

  static final class Purse {
    static final AtomicInteger ENCODINGS = new AtomicInteger();
    private long gold;

    public long getGold() {
      ENCODINGS.incrementAndGet();
      return gold;
    }
  }

  @Test
  void aMutableValueIsCheckedOnceAndCopiedForEachReader() {
    Codec<Purse> codec = Codecs.json(Purse.class);
    Entry entry = table.write("k", "{\"gold\":5}".getBytes(UTF_8));
    ((Purse) entry.read("t", "k", table.env, codec)).gold++;
    int encodings = Purse.ENCODINGS.get();
    assertThat(((Purse) entry.read("t", "k", table.env, codec)).gold).isEqualTo(5);
    assertThat(Purse.ENCODINGS).hasValue(encodings);
    assertThat(entry.committed().decode(codec).gold).isEqualTo(5);

    entry.publish(Value.of("{\"gold\":6,\"x\":1}".getBytes(UTF_8)));
    for (int read = 0; read < 2; read++) {
      assertThat(((Purse) entry.read("t", "k", table.env, codec)).gold).isEqualTo(6);
      assertThatThrownBy(() -> entry.committed().decodeWhole(codec)).hasMessageContaining("[x]");
    }
  }

  @Test
  void aKeyThatIsHiddenIsNotStowed() {
    table.write("k", new byte[1]).hide();
    pushOutRecentKeys();
    assertThat(table.read("k")).isSameAs(Entry.HIDDEN);
  }

  @Test
  void aKeyKeepsItsDecodedValueWhileItIsReadOften() {
    stow("often");
    stow("seldom");
    for (int second = 0; second < 60; second++) {
      for (int read = 0; read < 20; read++) {
        table.read("often", Codecs.string());
        table.pass(Timing.SECOND_NANOS / 20);
      }
      table.read("seldom", Codecs.string());
      pushOutRecentKeys();
      assertThat(table.isStowed("seldom")).isTrue();
      assertThat(second < 4 || !table.isStowed("often")).isTrue();
    }
    assertThat(table.read("often", Codecs.string())).isSameAs(table.read("often", Codecs.string()));

    for (int round = 0; round < 2; round++) {
      table.pass(Tuning.READ_OFTEN_NANOS);
      table.settle();
    }
    pushOutRecentKeys();
    assertThat(table.isStowed("often")).isTrue();
  }

  @Test
  void aKeyStaysAwakeWhileOthersCallForItOften() {
    for (String name : List.of("often", "seldom")) {
      table.write(name, new byte[1]).traffic =
          new Traffic(name.equals("often") ? 50 : 2, table.env.nanos());
    }
    pushOutRecentKeys();
    assertThat(table.isStowed("often")).isFalse();
    assertThat(table.isStowed("seldom")).isTrue();

    table.pass(3 * Tuning.READ_OFTEN_NANOS);
    table.settle();
    pushOutRecentKeys();
    assertThat(table.isStowed("often")).isTrue();
  }

  @Test
  void readsOfAStowedKeyCountAgainstItsEviction() {
    stow("k");
    IntStream.range(0, 5).forEach(read -> table.read("k"));
    assertThat(Objects.requireNonNull(table.entries.get("k")).takeUses()).isEqualTo(5);
  }

  @Test
  void aWalkMeetsEveryKeyThatStaysWhileTheIndexGrowsAndShrinks() {
    Set<String> staying = new HashSet<>();
    IntStream.range(0, 2000).forEach(i -> staying.add("stays" + i));
    staying.forEach(name -> table.write(name, new byte[1]));
    pushOutRecentKeys();
    int step = 0;
    for (Iterator<String> names = table.entries.names(); names.hasNext(); step++) {
      staying.remove(names.next());
      if (step % 1000 == 500) {
        IntStream.range(0, 30_000).forEach(i -> table.write("passes" + i, new byte[1]));
        table.settle();
      } else if (step % 1000 == 999) {
        IntStream.range(0, 30_000).forEach(i -> table.remove("passes" + i));
      }
    }
    assertThat(staying).isEmpty();
  }

  @Test
  void clearingForgetsEveryKeyAndNamesEach() {
    stow("k");
    Map<String, Long> versions = new HashMap<>();
    table.entries.clear((name, entry) -> versions.put(name, entry.version));
    assertThat(versions).hasSize(301).containsEntry("k", 1L);
    assertThat(versions.keySet()).allMatch(name -> table.read(name) == Entry.HIDDEN);
  }

  @Test
  void aRoomyMemberStowsNothingUntilItsKeysTakeSomeMegabytes() {
    TestTable roomy = new TestTable(1L << 30, CHUNK_BYTES);
    for (int i = 0; i < 20_000; i++) {
      roomy.write("k" + i, new byte[1000]).heapBytes = 1200;
      roomy.counters.add(Counter.OWNED_BYTES, 1200);
      roomy.endTurn();
      if (i == 5_000) {
        assertThat(roomy.isStowed("k0")).isFalse();
      }
    }
    assertThat(IntStream.range(0, 19_000)).allMatch(i -> roomy.isStowed("k" + i));
  }

  private Entry stow(String name) {
    byte[] value = new byte[10];
    Arrays.fill(value, (byte) 'v');
    Entry entry = table.write(name, value);
    pushOutRecentKeys();
    assertThat(table.isStowed(name)).isTrue();
    return entry;
  }

  private void pushOutRecentKeys() {
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 300; i++) {
        table.write("other" + i, new byte[1]);
        table.endTurn();
      }
    }
  }
}
