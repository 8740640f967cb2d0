package dev.leasehold.server.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteFileTest {
  @ParameterizedTest
  @CsvSource({"7, one vote in a term", "6, term never falls"})
  void aVoteThatCouldElectASecondLeaderStopsTheReplica(long term, String rule, @TempDir Path folder)
      throws IOException {
    List<Throwable> failures = new ArrayList<>();
    Path path = folder.resolve("vote");
    PeerId first = new PeerId("a", 7400);
    VoteFile votes = new VoteFile(path, failures::add);
    votes.setTermAndVotedFor(7, first);

    assertThat(votes.setTermAndVotedFor(term, new PeerId("b", 7400))).isFalse();
    assertThat(failures).singleElement().asString().contains(rule);
    assertThat(new VoteFile(path, failures::add).getVotedFor()).isEqualTo(first);
  }
}
