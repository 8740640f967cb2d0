package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab send}. */
@CommandLine.Command(
    name = "send",
    description = "Sends a folder's files to 'lab receive', for hosts that have no scp.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class SendCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER")
  Path folder;

  @Option(names = "--to", required = true, paramLabel = "HOST:PORT")
  Address to;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FolderTransfer.send(folder, to);
    return 0;
  }
}
