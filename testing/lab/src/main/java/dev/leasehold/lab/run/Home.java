package dev.leasehold.lab.run;

import java.nio.file.Path;

/** The launcher's git-ignored folder. */
final class Home {
  private Home() {}

  static Path folder() {
    return Path.of(System.getProperty("leasehold.home", ".leasehold"));
  }
}
