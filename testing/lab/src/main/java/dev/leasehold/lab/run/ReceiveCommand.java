package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab receive}. */
@CommandLine.Command(
    name = "receive",
    description =
        "Takes new files into a folder from 'lab send', unencrypted and from whoever connects.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ReceiveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER")
  Path folder;

  @Option(names = "--listen", required = true, paramLabel = "HOST:PORT")
  Address listen;

  @Option(
      names = "--senders",
      required = true,
      paramLabel = "N",
      description = "Ends after so many.")
  int senders;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (ServerSocket server = FolderTransfer.listen(listen, senders)) {
      FolderTransfer.receive(server, senders, folder);
    }
    return 0;
  }
}
