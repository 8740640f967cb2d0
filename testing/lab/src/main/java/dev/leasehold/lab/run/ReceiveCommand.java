package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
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
  /** The last entry, without which a sender that was cut short would look finished. */
  static final String END = "end-of-version-1/";

  static final int RECEIVED = 1;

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
    ExecutorService threads = Executors.newCachedThreadPool();
    try (ServerSocket server =
        new ServerSocket(listen.port(), senders, InetAddress.getByName(listen.host()))) {
      List<Future<Boolean>> transfers = new ArrayList<>();
      for (int i = 0; i < senders; i++) {
        Socket socket = server.accept();
        transfers.add(threads.submit(() -> receive(socket)));
      }
      for (Future<Boolean> transfer : transfers) {
        transfer.get();
      }
    } finally {
      threads.shutdown();
    }
    return 0;
  }

  private boolean receive(Socket socket) throws IOException {
    Path root = folder.toAbsolutePath().normalize();
    try (socket) {
      InputStream in = new BufferedInputStream(socket.getInputStream());
      ZipInputStream zip = new ZipInputStream(in);
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.getName().equals(END)) {
          in.transferTo(OutputStream.nullOutputStream());
          socket.getOutputStream().write(RECEIVED);
          return true;
        }
        Path file = root.resolve(entry.getName()).normalize();
        if (!file.startsWith(root)) {
          throw new IOException("A sender named a file outside the folder: " + entry.getName());
        }
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Files.copy(zip, file);
      }
      throw new IOException(socket.getInetAddress() + " stopped before its last file");
    }
  }
}
