package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be checked of {@code deploy/} without the API server of {@code deploy/check}. */
@Timeout(120)
class DeployTest {
  /** Each old pod is a file that says whether it is ready. Evictions follow the group's budget. */
  private static final String KUBECTL =
      """
      unready=$(cat old/* 2>/dev/null | grep -c False)
      case "$*" in
        *"get statefulsets"*) echo shard-0 ;;
        *"get statefulset/"*) echo "2,2,5,$((5 - unready)),next" ;;
        *"get pods"*) for pod in $(ls old); do printf '%s ' "$pod,$(cat "old/$pod")"; done ;;
        *eviction*)
          pod=$(grep -o 'pod-[0-9]')
          allowed=0
          if grep -q False "old/$pod"; then
            allowed=1
            grep -q '^  unhealthyPodEvictionPolicy: AlwaysAllow' "$DEPLOY/kubernetes/group/group.yaml" && allowed=5
          fi
          ((unready <= allowed)) || exit 1
          rm "old/$pod"
          echo "$pod" >>evicted ;;
        *) exit 1 ;;
      esac
      """;

  /** It takes no time, and ends a roll that is getting nowhere. */
  private static final String SLEEP = "echo >>pauses; (($(wc -l <pauses) < 20))";

  @TempDir Path root;

  @Test
  void twoUnreadyPodsAreReplacedBeforeAnyOther() throws Exception {
    Path old = Files.createDirectory(root.resolve("old"));
    for (int i = 0; i < 5; i++) {
      Files.writeString(old.resolve("pod-" + i), i < 3 ? "True\n" : "False\n");
    }
    install("kubectl", KUBECTL);
    install("sleep", SLEEP);
    Path deploy = Path.of("../deploy").toAbsolutePath();
    ProcessBuilder roll =
        new ProcessBuilder(deploy.resolve("roll").toString())
            .directory(root.toFile())
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("out").toFile());
    roll.environment().put("DEPLOY", deploy.toString());
    roll.environment()
        .merge("PATH", root.toString(), (path, own) -> own + File.pathSeparator + path);

    assertThat(roll.start().waitFor()).as(Files.readString(root.resolve("out"))).isZero();
    assertThat(Files.readAllLines(root.resolve("evicted")))
        .containsExactly("pod-3", "pod-4", "pod-0", "pod-1", "pod-2");
  }

  /** A command's JVM takes a quarter of the container for its heap. */
  @Test
  void aServersContainerHasRoomForACommand() throws IOException {
    int limit = gibibytes("../deploy/kubernetes/group/group.yaml", "limits: .memory: (\\d+)Gi");
    int heap = gibibytes("src/archive/conf/jvm.options", "-Xmx(\\d+)g");
    assertThat(limit - heap - limit / 4.0).as("GiB beside both heaps").isGreaterThanOrEqualTo(1);
  }

  /** TLS unpacks its native library there. */
  @ParameterizedTest
  @ValueSource(strings = {"group/group.yaml", "backup.yaml", "common/game-service.yaml"})
  void eachPodHasATemporaryFolder(String manifest) throws IOException {
    assertThat(Files.readString(Path.of("../deploy/kubernetes", manifest)))
        .contains("{name: tmp, mountPath: /tmp}")
        .containsPattern("- name: tmp\\s+emptyDir");
  }

  private static int gibibytes(String file, String pattern) throws IOException {
    Matcher found = Pattern.compile(pattern).matcher(Files.readString(Path.of(file)));
    assertThat(found.find()).isTrue();
    return Integer.parseInt(found.group(1));
  }

  private void install(String name, String script) throws IOException {
    Path file = Files.writeString(root.resolve(name), "#!/usr/bin/env bash\n" + script);
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }
}
