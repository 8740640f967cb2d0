package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No password reaches a log or an exception, however the URL is typed. */
@Timeout(180)
class SecretsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final Logger DRIVER = Logger.getLogger("org.postgresql");

  private final List<String> shown = new CopyOnWriteArrayList<>();
  private final Handler handler =
      new Handler() {
        @Override
        public void publish(LogRecord record) {
          shown.add(new SimpleFormatter().format(record));
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
      };

  @BeforeEach
  void listen() {
    DRIVER.setLevel(Level.ALL);
    DRIVER.addHandler(handler);
  }

  @AfterEach
  void stopListening() {
    DRIVER.removeHandler(handler);
    DRIVER.setLevel(null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://game:hunter2@HOST/postgres",
        "jdbc:postgresql://game:hunter2@HOST/postgres",
        "jdbc:postgresql://game:hunter2/x@HOST/postgres",
        "jdbc:postgresql://game:hunter2?@HOST/postgres",
        "jdbc:postgresql://HOST?password=hunter2",
        "jdbc:postgresql://HOST/a/b?password=hunter2",
        "jdbc:postgresql://127.0.0.1:99999/postgres?password=hunter2",
        "jdbc:postgresql://HOST/postgres;password=hunter2",
        "jdbc:postgresql://HOST/postgres&password=hunter2",
        "jdbc:postgresql://HOST/postgres?user=game?password=hunter2",
        "jdbc:postgresql://HOST/postgres?password=100%hunter2",
        "jdbc:postgresql://HOST/postgres?user=nobody&password=a&hunter2",
        "jdbc:postgresql://HOST/absent?user=postgres&password=hunter2&sslpassword=hunter2",
      })
  void aUrlThatDoesNotWorkIsRefusedWithoutShowingItsPassword(String typed) {
    String url = typed.replace("HOST", "127.0.0.1:" + SERVER.postgres.primaryPort());

    assertThatThrownBy(() -> SERVER.connect(PostgresStore.at(url)))
        .satisfies(
            failure -> assertThat(Throwables.getStackTrace(failure)).doesNotContain("hunter2"));
    assertThat(shown.toString()).doesNotContain("hunter2");
  }

  @Test
  void aPasswordIsUsedAndNeverLoggedWhetherItIsInTheUrlOrBesideIt() throws Exception {
    SERVER.sql("create user secret superuser password 'hunter2&%'");
    Path rules = Path.of(SERVER.sql("show hba_file").get(0));
    Files.writeString(
        rules, "host all secret 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
    SERVER.sql("select pg_reload_conf()");
    String url = SERVER.postgres.url();
    shown.clear();

    SERVER.connect(PostgresStore.at(url + "&user=secret&password=hunter2%26%25"));
    SERVER.connect(PostgresStore.at(url, "secret", "hunter2&%"));

    assertThat(shown.toString()).contains("SASL").doesNotContain("hunter2");
  }
}
