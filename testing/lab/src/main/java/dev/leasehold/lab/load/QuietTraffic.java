package dev.leasehold.lab.load;

import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.State;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Reads and commands, half and half, spread evenly over a member's own quiet keys. */
public final class QuietTraffic implements Draws {
  private final World world;
  private final int[] keys;
  private final SplittableRandom random;

  /** See {@link Traffic#Traffic}. */
  public QuietTraffic(World world, int member, long stream) {
    this.world = world;
    keys =
        IntStream.range(world.firstQuiet(), world.keys())
            .filter(key -> world.home(key) == member)
            .toArray();
    random = new SplittableRandom(State.tag(~world.seed()) ^ State.tag(stream));
  }

  @Override
  public void draw(Sink sink) {
    int key = keys[random.nextInt(keys.length)];
    if (random.nextBoolean()) {
      sink.read(key);
    } else {
      sink.write(
          new Write(Write.Kind.COMMAND, key, Recorder.NO_KEY, 1),
          random.nextDouble(100) < world.idPercent());
    }
  }

  @Override
  public long arrivalSeed() {
    return random.nextLong();
  }

  @Override
  public double drawsPerOperation() {
    return 1.0 / world.members();
  }
}
