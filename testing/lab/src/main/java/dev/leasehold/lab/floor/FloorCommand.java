package dev.leasehold.lab.floor;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code lab floor}. */
@CommandLine.Command(
    name = "floor",
    description = "Runs one server of the floor, for 'lab host --floor', until it is stopped.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class FloorCommand implements Callable<Integer> {
  @Option(names = "--listen", required = true, paramLabel = "HOST:PORT")
  Address listen;

  @Option(names = "--log", required = true, paramLabel = "FILE", description = "A new file.")
  Path log;

  @Option(
      names = "--followers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Makes it the leader of these servers, which must be up.")
  List<Address> followers = List.of();

  @Override
  public Integer call() throws IOException {
    FloorServer.serve(log, listen, followers);
    return 0;
  }
}
