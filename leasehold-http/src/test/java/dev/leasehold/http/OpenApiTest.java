package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives the document to OpenAPI Generator, which checks it before it writes a client. */
@Timeout(300)
class OpenApiTest {
  @AutoClose final Game game = new Game();
  @TempDir Path folder;

  private String generator(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-jar",
                Path.of("target/dependency/openapi-generator-cli.jar")
                    .toAbsolutePath()
                    .toString()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  @Test
  void aGeneratorMakesTypedClients() throws Exception {
    game.players.changes().keepFor(Duration.ofMinutes(10));
    HttpRanking gold = new HttpRanking(game.players, "gold", game.players.ranking("gold"));
    Client client = game.serve(game.member, builder -> builder.serve(gold).start());
    Files.writeString(
        folder.resolve("api.json"),
        client.send("GET", "openapi.json", "").is(200).response().body());
    assertThat(generator("validate", "-i", "api.json")).contains("No validation issues");

    generator("generate", "-i", "api.json", "-g", "typescript-fetch", "-o", "ts");
    assertThat(folder.resolve("ts/models/Player.ts"))
        .content()
        .contains("gold: string;", "level: number;", "items: Array<Item> | null;");
    assertThat(folder.resolve("ts/models/HoardPrize.ts"))
        .content()
        .contains("case 'Coins':", "case 'Chest':");
    assertThat(folder.resolve("ts/apis/LeaseholdApi.ts"))
        .content()
        .contains(
            "async getPlayer(",
            "async putPlayer(",
            "async runSpendV1(",
            "async rankPlayerByGold(",
            "idempotencyKey: string;");

    generator("generate", "-i", "api.json", "-g", "csharp", "-o", "cs");
    assertThat(folder.resolve("cs/src/Org.OpenAPITools/Model/Player.cs"))
        .content()
        .contains("public string Gold");
  }
}
