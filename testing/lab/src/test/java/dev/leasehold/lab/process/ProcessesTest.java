package dev.leasehold.lab.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessesTest {
  @TempDir Path folder;

  public static void main(String[] args) throws IOException {
    try (Processes processes = new Processes(Path.of(args[0]), List.of())) {
      processes.start("server", "one", List.of("sleep", "600"));
      System.out.println("started");
      System.in.readAllBytes();
    }
  }

  @Test
  void aSignalToTheLabsWholeGroupLeavesNoProcess() throws IOException {
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(Commands.java(List.of(), getClass(), List.of(folder.toString())));
    Process lab = new ProcessBuilder(command).start();
    assertThat(lab.inputReader().lines().anyMatch("started"::equals)).isTrue();
    List<ProcessHandle> started = lab.descendants().toList();
    try {
      Commands.run(List.of("bash", "-c", "kill -KILL -- -" + lab.pid()));

      assertThat(started)
          .hasSize(2)
          .allSatisfy(each -> assertThat(each.onExit()).succeedsWithin(Duration.ofMinutes(1)));
    } finally {
      started.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void nothingStartsOnceTheRunIsEnding() throws IOException {
    Processes processes = new Processes(folder, List.of());
    processes.close();
    assertThatIOException().isThrownBy(() -> processes.start("server", "late", List.of("true")));
  }
}
