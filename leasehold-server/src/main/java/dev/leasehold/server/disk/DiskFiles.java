package dev.leasehold.server.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whole reads and writes, and files whose names survive a power cut. */
public final class DiskFiles {
  private DiskFiles() {}

  /** Opens a file to read and write, creating it if need be. */
  public static FileChannel open(Path path) throws IOException {
    if (!Files.exists(path)) {
      FileChannel.open(path, CREATE, WRITE).close();
      Folders.syncParent(path);
    }
    return FileChannel.open(path, READ, WRITE);
  }

  /** Gives a file this text, whole or not at all. */
  public static void replace(Path path, String text) throws IOException {
    replace(path, text, null);
  }

  /** The same, and whoever can read {@code model} can read the new file. */
  public static void replace(Path path, String text, @Nullable Path model) throws IOException {
    Path next = path.resolveSibling(path.getFileName() + ".next");
    if (Files.isRegularFile(next)) {
      Files.delete(next); // One that a crash has left may be read-only.
    }
    if (model != null) {
      // Only a copy brings the model's access control list.
      Files.copy(model, next, COPY_ATTRIBUTES);
      Files.setPosixFilePermissions(next, PosixFilePermissions.fromString("rw-------"));
    }
    try (FileChannel file =
        FileChannel.open(next, model == null ? CREATE_NEW : TRUNCATE_EXISTING, WRITE)) {
      if (model != null) {
        copyAccess(model, next);
      }
      write(file, StandardCharsets.UTF_8.encode(text), 0);
      file.force(true);
    }
    Files.move(next, path, ATOMIC_MOVE);
    Folders.syncParent(path);
  }

  /** Opens a lock. A new one is given to those who can write {@code model}, as far as it may be. */
  public static FileChannel openLock(Path path, Path model) throws IOException {
    try {
      Files.createFile(path);
      PosixFileAttributes wanted = Files.readAttributes(model, PosixFileAttributes.class);
      PosixFileAttributeView view =
          Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
      Set<PosixFilePermission> mode = new HashSet<>(wanted.permissions());
      mode.add(PosixFilePermission.OWNER_WRITE);
      view.setPermissions(mode);
      view.setGroup(wanted.group());
      view.setOwner(wanted.owner());
    } catch (FileSystemException e) {
      // It exists, or only root could give it away. If it cannot be made, opening says so.
    }
    return FileChannel.open(path, CREATE, WRITE);
  }

  private static void copyAccess(Path model, Path file) throws IOException {
    PosixFileAttributes wanted = Files.readAttributes(model, PosixFileAttributes.class);
    PosixFileAttributeView view =
        Files.getFileAttributeView(file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    PosixFileAttributes present = view.readAttributes();
    if (!present.permissions().equals(wanted.permissions())) {
      view.setPermissions(wanted.permissions());
    }
    try {
      if (!present.group().equals(wanted.group())
          && wanted.permissions().contains(PosixFilePermission.GROUP_READ)) {
        view.setGroup(wanted.group());
      }
      if (!present.owner().equals(wanted.owner())) {
        view.setOwner(wanted.owner());
      }
    } catch (FileSystemException e) {
      // Only root may give a file away. That locks nobody out if everybody may read it.
      if (!wanted.permissions().contains(PosixFilePermission.OTHERS_READ)) {
        Files.delete(file);
        throw new IOException(
            "This user cannot keep the owner and group of %s, %s:%s, so it is left as it was. Run this command as root"
                .formatted(model, wanted.owner(), wanted.group()),
            e);
      }
    }
  }

  /** Reads a text. A damaged byte becomes a wrong character, for the caller to refuse by name. */
  public static String readText(Path path) throws IOException {
    return new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
  }

  /** Writes all of the bytes. */
  public static void write(FileChannel file, ByteBuffer bytes, long position) throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {
      at += file.write(bytes, at);
    }
  }

  /** Reads {@code count} bytes, or up to the file's end. */
  public static ByteBuffer read(FileChannel file, long position, long count) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(count));
    int read = 0;
    while (bytes.hasRemaining() && read >= 0) {
      read = file.read(bytes, position + bytes.position());
    }
    return bytes.flip();
  }
}
