package dev.leasehold.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.boot.test.system.CapturedOutput;
import org.springframework.boot.test.system.OutputCaptureExtension;
import org.springframework.context.annotation.Bean;

class PropertiesTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(LeaseholdAutoConfiguration.class))
          .withPropertyValues("leasehold.coordinators=" + cluster.coordinators());

  static class Procedures {
    @Bean
    Command<Long, Void, String> where() {
      return whereIs("the service");
    }
  }

  private static Command<Long, Void, String> whereIs(String place) {
    return new Command<>("where", 1, Codecs.none(), Codecs.string(), (cell, none) -> place);
  }

  @Test
  void aProcedureBeanRunsForOtherMembers() {
    runner
        .withUserConfiguration(Procedures.class)
        .withPropertyValues("leasehold.move-policy=never-move")
        .run(
            context -> {
              context.getBean(Leasehold.class).table("gold", Codecs.int64()).put("ada", 1L);
              Command<Long, Void, String> where = whereIs("the caller");
              Table<Long> elsewhere =
                  cluster.member(builder -> builder.register(where)).table("gold", Codecs.int64());

              assertThat(elsewhere.apply("ada", where, null)).isEqualTo("the service");
            });
  }

  @Test
  void settingsReachTheMember() {
    CompletableFuture<Boolean> used = new CompletableFuture<>();
    Executor counting =
        task -> {
          used.complete(true);
          task.run();
        };
    runner
        .withBean("counting", Executor.class, () -> counting)
        .withPropertyValues(
            "leasehold.listen=127.0.0.1:0",
            "leasehold.advertise=localhost:0",
            "leasehold.timeout=20s",
            "leasehold.start-timeout=1m",
            "leasehold.max-memory=64MB",
            "leasehold.max-in-flight=100",
            "leasehold.move-policy=never-move",
            "leasehold.callback-executor=counting")
        .run(
            context -> {
              Table<Long> gold = context.getBean(Leasehold.class).table("gold", Codecs.int64());
              gold.async().put("ada", 1L).get();

              // A thread that waits may take the answer before the executor is offered it.
              assertThat(used).succeedsWithin(Duration.ofMinutes(1));
              assertThat(gold.owner("ada").orElseThrow().toString()).contains("localhost");
            });
  }

  @Test
  void aCustomizerHasTheLastWord() {
    runner
        .withPropertyValues("leasehold.advertise=127.0.0.1:0")
        .withBean(
            LeaseholdBuilderCustomizer.class, () -> builder -> builder.advertise("localhost:0"))
        .run(
            context -> {
              Table<Long> gold = context.getBean(Leasehold.class).table("gold", Codecs.int64());
              gold.put("ada", 1L);

              assertThat(gold.owner("ada").orElseThrow().toString()).contains("localhost");
            });
  }

  @Test
  void coordinatorsMayBeAList() {
    new ApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(LeaseholdAutoConfiguration.class))
        .withPropertyValues("leasehold.coordinators[0]=" + cluster.coordinators())
        .run(context -> assertThat(context).hasSingleBean(Leasehold.class));
  }

  @Test
  void micrometerIsOptional() {
    runner
        .withClassLoader(new FilteredClassLoader("io.micrometer"))
        .run(
            context ->
                assertThat(context)
                    .hasSingleBean(Leasehold.class)
                    .doesNotHaveBean("leaseholdMetrics"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
      coordinators=                                   | leasehold.coordinators is missing
      coordinators=nowhere                            | leasehold.coordinators:
      listen=7600                                     | leasehold.listen:
      timeout=3                                       | leasehold.timeout: timeout must be from 100 ms
      start-timeout=0s                                | leasehold.start-timeout:
      max-memory=0                                    | leasehold.max-memory:
      max-in-flight=0                                 | leasehold.max-in-flight:
      callback-executor=absent                        | leasehold.callback-executor:
      tls.certificate=a.crt                           | leasehold.tls.key is missing
      tls.certificate=a.crt tls.key=b tls.authority=c | a.crt
      tls.certificate=a.crt plaintext=true            | not both
      http.plaintext=true                             | leasehold.http.listen is missing
      http.listen=7480                                | leasehold.http: '7480' is not an address
      http.listen=0.0.0.0:0                           | leasehold.http: Tokens would cross the network
      http.listen=127.0.0.1:0 http.max-connections=0  | leasehold.http.max-connections:
      http.listen=127.0.0.1:0 http.tls.key=a          | leasehold.http.tls.certificate is missing
      postgres.username=game                          | leasehold.postgres.url is missing
      postgres.url=postgres://game:pw@db/g            | leasehold.postgres: The store needs a JDBC URL
      postgres.url=jdbc:postgresql://game:pw@db/g     | leasehold.postgres: The store needs a JDBC URL
postgres.url=jdbc:postgresql:game postgres.durable-without=wal | can name only fsync
postgres.url=jdbc:postgresql:game               | This cluster has a bundled store
      """)
  void aBadSettingIsReportedInAFewLines(String settings, String expected) {
    runner
        .withPropertyValues(
            Arrays.stream(settings.split(" ")).map(s -> "leasehold." + s).toArray(String[]::new))
        .run(
            context ->
                assertThat(
                        new StartFailureAnalyzer()
                            .analyze(context.getStartupFailure())
                            .getDescription())
                    .contains(expected)
                    .doesNotContain("pw@"));
  }

  @Test
  void aMisspeltPropertyStopsTheStart() {
    runner
        .withPropertyValues("leasehold.timout=5s")
        .run(
            context ->
                assertThat(context)
                    .getFailure()
                    .rootCause()
                    .hasMessageContaining("leasehold.timout"));
  }

  @Test
  @ExtendWith(OutputCaptureExtension.class)
  void theReportOfAMisspeltPropertyDoesNotShowItsValue(CapturedOutput output) {
    SpringApplication application = new SpringApplication(LeaseholdAutoConfiguration.class);
    application.setWebApplicationType(WebApplicationType.NONE);

    assertThatThrownBy(() -> application.run("--leasehold.postgres.pasword=hunter2"));

    assertThat(output).contains("no property leasehold.postgres.pasword").doesNotContain("hunter2");
  }
}
