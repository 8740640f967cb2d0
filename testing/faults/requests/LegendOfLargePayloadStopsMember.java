import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A service with a heap of 512 MB has a command that takes a world of 1,400 by 1,400 tiles, which
 * is 3.9 MB of JSON, and returns it changed. The class has one field whose default is not 0. Three
 * threads call it. On 0.9.1 each call returns. Now they time out, or the member runs out of memory.
 *
 * <p>Promises: the guide's limit of 4 MiB for an argument or a result, and the changelog's "about
 * 30 µs more".
 *
 * <p>Cause: PayloadType.legendOf and LegendCheck each build Meanings, which parses the whole
 * payload into a Span and a String for each scalar, and runs several streams for each. One call
 * does that four times, twice inside the function's run.
 *
 * <p>The control's default is 0.
 */
public class LegendOfLargePayloadStopsMember {
  static final int THREADS = 3, CALLS = 6;

  public static class World {
    public int format = 1;
    public int[] tiles;
  }

  public static class PlainWorld {
    public int format;
    public int[] tiles;
  }

  public static class Service {
    public static void main(String[] args) {
      int[] tiles = new int[1400 * 1400];
      if (Boolean.parseBoolean(args[1])) {
        PlainWorld world = new PlainWorld();
        world.format = 1;
        world.tiles = tiles;
        serve(args[0], Codecs.json(PlainWorld.class), world);
      } else {
        World world = new World();
        world.tiles = tiles;
        serve(args[0], Codecs.json(World.class), world);
      }
      Runtime.getRuntime().halt(0);
    }

    static <W> void serve(String coordinators, Codec<W> codec, W world) {
      Command<Long, W, W> turn =
          new Command<>(
              "turn",
              1,
              codec,
              codec,
              (cell, given) -> {
                cell.set(1L);
                return given;
              });
      Leasehold member = Leasehold.builder().coordinators(coordinators).register(turn).start();
      Table<Long> turns = member.table("turns", Codecs.int64());
      turns.put("match", 0L);
      System.out.println("started");
      ExecutorService players = Executors.newFixedThreadPool(THREADS);
      List<CompletableFuture<Void>> calls = new ArrayList<>();
      for (int i = 0; i < CALLS; i++) {
        String match = "match" + i;
        Runnable call =
            () -> {
              long began = Rig.now();
              String said = Desk.outcome(() -> turns.apply(match, turn, world) != null ? "ok" : "");
              System.out.println("call: " + said + ", after " + (Rig.now() - began) + " ms");
            };
        calls.add(CompletableFuture.runAsync(call, players));
      }
      calls.forEach(CompletableFuture::join);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Path log = desk.dir.resolve("service.log");
          new ProcessBuilder(
                  "java",
                  desk.args.contains("roomy") ? "-Xmx4g" : "-Xmx512m",
                  "-cp",
                  Desk.CP,
                  Service.class.getName(),
                  Desk.at(Desk.COORDINATOR),
                  "" + desk.control)
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start()
              .waitFor(60, TimeUnit.SECONDS);
          List<String> lines = Files.readAllLines(log);
          Desk.need(lines.contains("started"), "the service starts: " + lines);
          lines.stream()
              .filter(line -> line.matches("call: .*|.*(ERROR|WARN|OutOfMemory).*"))
              .limit(12)
              .forEach(Rig::say);
          long returned = lines.stream().filter(line -> line.startsWith("call: ok")).count();
          Rig.say(returned + " of " + CALLS + " calls returned");
          return returned < CALLS - 1;
        });
  }
}
