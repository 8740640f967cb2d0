package dev.leasehold.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoresTest {
  @Test
  void onlyTheCoresThatTheProcessMayUseAreCounted() {
    List<String> stat =
        List.of(
            "cpu  9 9 9 9 9 9 9 9 0 0",
            "cpu0 9 9 9 9 9 9 9 9 0 0",
            "cpu32 100 200 300 400 500 600 700 800 0 0",
            "ctxt 12");

    assertThat(
            Cores.parse(
                stat,
                List.of("Name:\tjava", "Cpus_allowed:\t1,00000002", "Cpus_allowed_list:\t1,32")))
        .isEqualTo(new Cores(3, 16, 5, 8, 4));
  }
}
