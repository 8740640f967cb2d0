package dev.leasehold.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileLockTest {
  @ParameterizedTest
  @CsvSource({"rw-rw----,rw-rw----", "r--------,rw-------"})
  void whoeverMayEditTheFileMayTakeItsLock(String mode, String lockMode, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("cluster");
    ClusterFile.create(List.of(new Address("127.0.0.1", 7400)), 1, List.of()).write(file);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    if (System.getProperty("user.name").equals("root")) {
      Files.setAttribute(file, "unix:uid", 4242);
    }

    FileEdit.apply(file, ClusterFile::nextGeneration);

    Path lock = folder.resolve("cluster.lock");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(lock)))
        .isEqualTo(lockMode);
    assertThat(Files.getOwner(lock)).isEqualTo(Files.getOwner(file));
  }
}
