package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Copies a folder's files to another host, unencrypted. It replaces no file, and runs none. */
final class FolderTransfer {
  /** The last entry, without which a sender that was cut short would look finished. */
  private static final String END = "end-of-version-1/";

  private static final int RECEIVED = 1;
  private static final int CONNECT_TRIES = 60;

  private FolderTransfer() {}

  static ServerSocket listen(Address at, int senders) throws IOException {
    return new ServerSocket(at.port(), senders, InetAddress.getByName(at.host()));
  }

  /** Returns once so many senders have sent all of their files. */
  static void receive(ServerSocket server, int senders, Path folder)
      throws IOException, InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<Boolean>> transfers = new ArrayList<>();
      for (int i = 0; i < senders; i++) {
        Socket socket = server.accept();
        socket.setSoTimeout(server.getSoTimeout());
        transfers.add(threads.submit(() -> receive(socket, folder)));
      }
      for (Future<Boolean> transfer : transfers) {
        transfer.get();
      }
    } finally {
      threads.shutdown();
    }
  }

  private static boolean receive(Socket socket, Path folder) throws IOException {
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

  static void send(Path folder, Address to) throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(folder);
        Socket socket = connect(to)) {
      ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
        Files.copy(file, zip);
      }
      zip.putNextEntry(new ZipEntry(END));
      zip.finish();
      zip.flush();
      socket.shutdownOutput();
      if (socket.getInputStream().read() != RECEIVED) {
        throw new IOException(to + " did not take all of the files");
      }
    }
  }

  /** Connects, and waits for a minute for the receiver to start. */
  private static Socket connect(Address to) throws IOException, InterruptedException {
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
