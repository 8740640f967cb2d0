package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.reshape.Move;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownShardMapTest {
  private static final String SAMPLE =
      "format=1\nmap 010201016100010101620001020000808080800801 4060162632\n";
  private static final RangeMap MAP =
      Move.of(
              RangeMap.founding(List.of(Address.parseList("a:1"), Address.parseList("b:1")), 1),
              0,
              1,
              RangeMap.SPACE / 2)
          .next();

  @TempDir Path data;

  @Test
  void formatOneIsReadAndOnlyANewerMapReplacesIt() throws IOException {
    KnownShardMap known = open(SAMPLE);
    known.saw(RangeMap.founding(MAP.groups()));
    assertThat(known.newest()).isEqualTo(MAP);

    RangeMap newer = Move.of(MAP, 0, 1, 7).next();
    known.saw(newer);
    known.save();
    assertThat(open(Files.readString(data.resolve("shard-map"))).newest()).isEqualTo(newer);
  }

  @Test
  void aDamagedFileOrALaterFormatIsRefused() {
    for (String text :
        List.of(SAMPLE.replace("map 01", "map 02"), SAMPLE.replace("=1", "=2"), "")) {
      assertThatThrownBy(() -> open(text)).hasMessageContaining("shard-map is damaged");
    }
  }

  private KnownShardMap open(String text) throws IOException {
    Files.writeString(data.resolve("shard-map"), text);
    return new KnownShardMap(new MemoryFiles(data), () -> true, () -> {});
  }
}
