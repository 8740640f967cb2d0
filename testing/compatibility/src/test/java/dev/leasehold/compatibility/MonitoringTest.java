package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.micrometer.LeaseholdMetrics;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.Main;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.monitor.Monitor;
import dev.leasehold.server.process.Server;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard and the alerts name only what a real member, servers and a gateway export. */
class MonitoringTest {
  private static final Path MONITORING = Path.of("../../deploy/monitoring");
  private static final Set<String> ADDED_BY_PROMETHEUS = Set.of("instance", "job", "namespace");

  private static final String SELECTOR = "\\b(leasehold_\\w+)(\\{.*?}|)";
  private static final String LABEL = "(\\w+)(=~|!~|!=|=)\"(.*?)\"";

  private record Series(String name, Map<String, String> labels) {}

  private static final List<Series> exported = new ArrayList<>();

  @BeforeAll
  @Timeout(120)
  static void scrapeACluster(@TempDir Path folder) throws IOException {
    assertThat(Main.commandLine().execute("certs", "--out", folder.toString())).isZero();
    Protection tls =
        Protection.tls(
            folder.resolve("tls.crt"), folder.resolve("tls.key"), folder.resolve("ca.crt"));
    Address first = freeAddress();
    Address second = freeAddress();
    ClusterFile file =
        ClusterFile.create(List.of(first), 1, List.of(List.of(second))).withProtection(tls);
    try (Server coordinator = Server.start(file, first, folder.resolve("coordinator"));
        Server shard = Server.start(file, second, folder.resolve("shard"));
        Gateway gateway =
            new Gateway(
                file,
                freeAddress(),
                null,
                (cluster, retention, engine) -> {
                  throw new UncheckedIOException(new IOException("The database is down."));
                });
        Monitor monitor = new Monitor(freeAddress(), folder);
        Leasehold member =
            Leasehold.builder()
                .coordinators(first.toString())
                .security(tls.load())
                .timeout(Duration.ofSeconds(30))
                .start()) {
      PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      new LeaseholdMetrics(member).bindTo(registry);
      Table<Long> gold = member.table("gold", Codecs.int64());
      gold.get("bo");
      gold.put("ada", 1L);
      gold.keys("", null, 1);
      add(registry.scrape());
      monitor.watch(coordinator);
      scrape(monitor);
      monitor.watch(shard);
      monitor.watch(gateway);
      scrape(monitor);
    }
  }

  @Test
  void theDashboardNamesOnlyWhatIsExported() throws IOException {
    JsonNode dashboard = new ObjectMapper().readTree(MONITORING.resolve("dashboard.json").toFile());
    assertThat(dashboard.findParents("expr"))
        .isNotEmpty()
        .allSatisfy(target -> check(target.get("expr").asText() + target.get("legendFormat")));
    assertThat(dashboard.findValuesAsText("query"))
        .filteredOn(query -> query.startsWith("label_values"))
        .isNotEmpty()
        .allSatisfy(MonitoringTest::check);
  }

  @Test
  void theAlertsNameOnlyWhatIsExported() throws IOException {
    assertThat(Files.readString(MONITORING.resolve("alerts.yml")).split("- alert: "))
        .filteredOn(alert -> alert.contains("expr:") && !alert.contains("expr: up{"))
        .isNotEmpty()
        .allSatisfy(MonitoringTest::check);
  }

  /** Each selector must find a series, and those must have each label that the text uses. */
  private static void check(String text) {
    List<Series> selected = new ArrayList<>();
    for (MatchResult selector : find(SELECTOR, text).toList()) {
      List<Series> found = exported.stream().filter(series -> selects(selector, series)).toList();
      assertThat(found).as(selector.group()).isNotEmpty();
      selected.addAll(found);
    }
    List<String> used =
        Stream.of(
                "by \\((.*?)\\)", "\\{\\{(\\w+)}}", "\\$labels\\.(\\w+)", "^label_values.*, (\\w+)")
            .flatMap(use -> find(use, text))
            .flatMap(names -> Stream.of(names.group(1).split(", ", -1)))
            .filter(name -> !ADDED_BY_PROMETHEUS.contains(name))
            .toList();
    assertThat(selected)
        .as(text)
        .isNotEmpty()
        .allSatisfy(series -> assertThat(series.labels.keySet()).containsAll(used));
  }

  /** A negated matcher must match something too, or it would exclude nothing. */
  private static boolean selects(MatchResult selector, Series series) {
    return series.name.equals(selector.group(1))
        && find(LABEL, selector.group(2))
            .filter(matcher -> !ADDED_BY_PROMETHEUS.contains(matcher.group(1)))
            .allMatch(
                matcher -> {
                  String value = series.labels.get(matcher.group(1));
                  return value != null
                      && (matcher.group(3).startsWith("$") || value.matches(matcher.group(3)));
                });
  }

  private static void scrape(Monitor monitor) throws IOException {
    URI metrics = URI.create("http://127.0.0.1:" + monitor.port() + "/metrics");
    try (InputStream body = metrics.toURL().openStream()) {
      add(new String(body.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private static void add(String scrape) {
    find("(?m)^" + SELECTOR, scrape)
        .map(
            line ->
                new Series(
                    line.group(1),
                    find(LABEL, line.group(2))
                        .collect(Collectors.toMap(l -> l.group(1), l -> l.group(3)))))
        .forEach(exported::add);
  }

  private static Stream<MatchResult> find(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results();
  }

  private static Address freeAddress() {
    return new Address("127.0.0.1", Ports.reserve());
  }
}
