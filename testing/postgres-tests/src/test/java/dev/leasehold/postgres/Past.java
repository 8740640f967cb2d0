package dev.leasehold.postgres;

import java.nio.file.Files;
import java.nio.file.Path;

/** What a database can have been through before this build first opens it. */
enum Past {
  NOTHING(""),
  FORMAT_1("postgres-v1.sql"),
  MIGRATED_BY_0_4_0("postgres-v1-migrated.sql"),
  FORMAT_2("postgres-v2.sql"),
  OPENED_BY_0_4_1("postgres-v2-revision1.sql"),
  OPENED_BY_0_6_0("postgres-v2-revision3.sql"),
  OPENED_BY_0_7_0("postgres-v2-revision4.sql"),
  OPENED_BY_0_7_2("postgres-v2-revision5.sql"),
  FORMAT_3("postgres-v3.sql");

  private final String sample;

  Past(String sample) {
    this.sample = sample;
  }

  void load(TestServer server) throws Exception {
    if (!sample.isEmpty()) {
      server.sql(Files.readString(Path.of("src/test/resources", sample)));
    }
  }
}
