package dev.leasehold.lab.micro;

import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What a JSON value costs a write and a read, with no cluster around it. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 2, time = 1)
@Fork(1)
public class CodecBenchmark {
  /** An element of the stored list. */
  public record Item(String name, int count) {}

  /** The stored value. */
  public record Player(long gold, List<Item> items) {}

  /** An element as a bean. */
  public static final class ItemBean {
    private String name = "";
    private int count;

    public String getName() {
      return name;
    }

    public void setName(String name) {
      this.name = name;
    }

    public int getCount() {
      return count;
    }

    public void setCount(int count) {
      this.count = count;
    }
  }

  /** The value as a bean. */
  public static final class PlayerBean {
    public long gold;
    public List<ItemBean> items = new ArrayList<>();
  }

  private static final Logic EARN =
      cells -> {
        Cell<Object> cell = cells.at(0);
        if (cell.get() instanceof Player player) {
          cell.set(new Player(player.gold + 1, player.items));
        } else if (cell.get() instanceof PlayerBean bean) {
          bean.gold++;
          cell.set(bean);
        }
        return Value.ABSENT;
      };

  /** About 500 bytes, and about 1 MB. */
  @Param({"16", "30000"})
  public int items;

  @Param({"plain", "mapper", "bean"})
  public String model = "";

  private Codec<Object> codec = JsonCodec.of(null, Player.class);
  private Object player = new Player(0, List.of());
  private Value stored = Value.ABSENT;

  @Setup
  public void store() {
    byte[] bytes =
        codec.encode(
            new Player(
                0, IntStream.range(0, items).mapToObj(i -> new Item("item-" + i, i)).toList()));
    if (model.equals("mapper")) {
      // A Jackson type in place of the class leads to the library's own mapper.
      codec = JsonCodec.of(null, TypeFactory.defaultInstance().constructType(Player.class));
    } else if (model.equals("bean")) {
      codec = JsonCodec.of(null, PlayerBean.class);
    }
    player = codec.decode(bytes);
    if (player instanceof Player decoded) {
      // A decoded list would not be copied again, unlike a program's own.
      player = new Player(0, List.copyOf(decoded.items));
    }
    stored = Value.of(bytes);
  }

  /** The least that a write could cost. */
  @Benchmark
  public byte[] encodeAlone() {
    return codec.encode(player);
  }

  /** A checked change of one field, which leaves the value ready for readers. */
  @Benchmark
  public Value writeAtOwner() {
    stored = Effect.of(EARN, List.of(codec), List.of(stored), Clock.SYSTEM).values().get(0);
    return stored;
  }

  /** The checked encoding of a value that is new throughout, as for a put or an argument. */
  @Benchmark
  public Value writeAnew() {
    return Value.encode(codec, player);
  }

  @Benchmark
  public @Nullable Object readElsewhere() {
    return Value.of(stored.bytes()).decode(codec);
  }
}
