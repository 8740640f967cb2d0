package dev.leasehold.processes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcessesTest {
  public static void main(String[] args) {
    System.out.print("status " + args[0]);
    System.exit(Integer.parseInt(args[0]));
  }

  @Test
  void portsAreGivenOutOnceThoughNoServerListensOnThem() {
    List<Integer> firsts = Stream.generate(Ports::reserve).limit(60).toList();

    assertThat(firsts).doesNotHaveDuplicates().allMatch(Ports::isFree);
  }

  @Test
  void aCommandThatFailsShowsWhatItPrinted() {
    assertThat(Commands.run(Commands.java(List.of(), getClass(), List.of("0"))))
        .endsWith("status 0");
    assertThatThrownBy(() -> Commands.run(Commands.java(List.of(), getClass(), List.of("3"))))
        .hasMessageEndingWith("status 3");
  }

  @Test
  void aSignalReachesTheLivingAndPassesOverTheEnded() throws Exception {
    Process ended = new ProcessBuilder("true").start();
    ended.waitFor();
    Process living = new ProcessBuilder("sleep", "60").start();

    Commands.signal("KILL", List.of(ended.toHandle(), living.toHandle()));

    assertThat(living.waitFor()).isEqualTo(128 + 9);
  }
}
