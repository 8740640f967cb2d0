package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab send}. */
@CommandLine.Command(
    name = "send",
    description = "Sends a folder's files to 'lab receive', for hosts that have no scp.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class SendCommand implements Callable<Integer> {
  private static final int CONNECT_TRIES = 60;

  @Parameters(paramLabel = "FOLDER")
  Path folder;

  @Option(names = "--to", required = true, paramLabel = "HOST:PORT")
  Address to;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(folder);
        Socket socket = connect()) {
      ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
        Files.copy(file, zip);
      }
      zip.putNextEntry(new ZipEntry(ReceiveCommand.END));
      zip.finish();
      zip.flush();
      socket.shutdownOutput();
      if (socket.getInputStream().read() != ReceiveCommand.RECEIVED) {
        throw new IOException(to + " did not take all of the files");
      }
    }
    return 0;
  }

  /** Connects, and waits for a minute for the receiver to start. */
  private Socket connect() throws IOException, InterruptedException {
    for (int tries = 1; tries < CONNECT_TRIES; tries++) {
      try {
        return new Socket(to.host(), to.port());
      } catch (ConnectException notYet) {
        Thread.sleep(1000);
      }
    }
    return new Socket(to.host(), to.port());
  }
}
