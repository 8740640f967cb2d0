package dev.leasehold.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History.Kind;
import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryRecord.Partner;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stored forms of a feed's entries. */
class FeedBodyTest {
  private static final RequestId ORDER = new RequestId("order-9", 0, 0, 900);
  private static final String CHANGES =
      "01e8070401840700076f726465722d39057472616465010362616702626f04"
          + "0103626f77010902cb9d95a706617865e907050000000500cb9d95a7";
  private static final String EVENTS =
      "01e807840700076f726465722d3903617865e907840700076f726465722d3900";

  private final List<String> read = new ArrayList<>();

  private static FeedQuery.Entry entry(String hex) {
    return new FeedQuery.Entry(new Key("bag", "ada"), 17, HexFormat.of().parseHex(hex));
  }

  private static Value value(String text) {
    return Value.of(text.getBytes(UTF_8));
  }

  private static String text(byte[] bytes) {
    return bytes == null ? "-" : new String(bytes, UTF_8);
  }

  @Test
  void changes() {
    ChangeBody body = new ChangeBody(0);
    List<Partner> bo = List.of(new Partner(new Key("bag", "bo"), 4, 0));
    body.add(1000, Kind.PROCEDURE, ORDER, "trade", bo, value("axe"), value("bow"));
    body.add(1001, Kind.EXPIRE, null, "", List.of(), value("bow"), Value.ABSENT);
    assertThat(HexFormat.of().formatHex(body.out.toArray())).isEqualTo(CHANGES);

    ChangeBody.read(
        entry(CHANGES),
        c ->
            read.add(
                "%s %d %s %s%s %s>%s"
                    .formatted(
                        c.id(),
                        c.timeMillis(),
                        c.kind(),
                        c.procedure(),
                        c.partners(),
                        text(c.before().bytes()),
                        text(c.after().bytes()))));
    assertThat(read)
        .containsExactly("17.0 1000 PROCEDURE trade[bag/bo] axe>bow", "17.1 1001 EXPIRE [] bow>-");
  }

  @Test
  void events() {
    EventBody body = new EventBody();
    body.add(1000, ORDER, "axe".getBytes(UTF_8));
    body.add(1001, ORDER, new byte[0]);
    assertThat(HexFormat.of().formatHex(body.out.toArray())).isEqualTo(EVENTS);

    EventBody.read(
        entry(EVENTS), e -> read.add(e.id() + " " + e.request().name() + ":" + text(e.bytes())));
    assertThat(read).containsExactly("17.0 order-9:axe", "17.1 order-9:");
    assertThat(FeedBody.millisOf(entry(EVENTS))).isEqualTo(1000);
  }
}
