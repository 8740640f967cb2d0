package dev.leasehold.lab.process;

import dev.leasehold.audit.member.Member;
import dev.leasehold.internal.wire.Release;
import dev.leasehold.processes.Commands;
import dev.leasehold.server.disk.Folders;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The jars that a member or a server runs on: the lab's own, or those of another Leasehold. */
public final class Build {
  /** The build that the lab is part of. */
  public static final Build OWN = new Build(System.getProperty("java.class.path"), false);

  private volatile String classPath;
  private volatile boolean isEarlierRelease;

  private Build(String classPath, boolean isEarlierRelease) {
    this.classPath = classPath;
    this.isEarlierRelease = isEarlierRelease;
  }

  /** Whether its processes refuse the lab's own connections. */
  public boolean isEarlierRelease() {
    return isEarlierRelease;
  }

  public boolean isOwn() {
    return classPath.equals(OWN.classPath);
  }

  /** From now on, whatever starts on this build gets the lab's own jars. */
  public void upgrade() {
    classPath = OWN.classPath;
    isEarlierRelease = false;
  }

  /**
   * Returns another build, with the lab's own classes ahead of it so that its load is the same.
   *
   * @param place a checkout in which {@code ./leasehold} has run, or a folder of jars from there
   */
  public static Build at(Path place) throws IOException {
    Path builds = place.resolve(".leasehold").resolve("build");
    Path jars =
        Files.isDirectory(builds)
            ? Folders.list(builds).stream()
                .max(Comparator.comparingLong(folder -> folder.toFile().lastModified()))
                .orElse(place)
            : place;
    if (!Files.isDirectory(jars)
        || Folders.list(jars).stream()
            .noneMatch(jar -> jar.toFile().getName().startsWith("leasehold-lab-"))) {
      throw new IllegalArgumentException(
          place + " holds no build of Leasehold; run ./leasehold --help in that checkout first");
    }
    if (Files.exists(jars.resolve("leasehold-core-0.3.0.jar"))) {
      throw new IllegalArgumentException(place + " is release 0.3.0; use the lab of 0.4.1 for it");
    }
    return new Build(
        String.join(
            File.pathSeparator,
            jarOf(Build.class),
            jarOf(Member.class),
            jars.toAbsolutePath().resolve("*").toString()),
        Stream.of(Release.NAME, Release.OLDEST)
            .noneMatch(
                release -> Files.exists(jars.resolve("leasehold-core-" + release + ".jar"))));
  }

  private static String jarOf(Class<?> type) throws IOException {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }

  /** Returns the command that runs a class on this build, in a new JVM. */
  public List<String> java(List<String> options, Class<?> main, List<String> arguments) {
    return Commands.java(classPath, options, main, arguments);
  }
}
