package dev.leasehold.lab.member;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries objects between the lab and a child that it started, over the child's standard streams.
 * Each is one marked line, because a JVM may print lines of its own there.
 */
final class Pipe {
  private static final String MARK = "@lab ";

  /** An order or its reply, which has the same number. */
  record Note(int number, @Nullable Object content) implements Serializable {}

  private final BufferedReader in;
  private final OutputStream out;

  Pipe(InputStream in, OutputStream out) {
    this.in = new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
    this.out = out;
  }

  synchronized void send(Note note) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream objects = new ObjectOutputStream(bytes)) {
      objects.writeObject(note);
    }
    String line = "\n" + MARK + Base64.getEncoder().encodeToString(bytes.toByteArray()) + "\n";
    out.write(line.getBytes(StandardCharsets.UTF_8));
    out.flush();
  }

  /** Returns the next note, or null once the other side has gone. */
  @Nullable Note receive(Consumer<String> otherLines) throws IOException {
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      if (line.startsWith(MARK)) {
        try (ObjectInputStream objects =
            new ObjectInputStream(
                new ByteArrayInputStream(
                    Base64.getDecoder().decode(line.substring(MARK.length()))))) {
          return (Note) objects.readObject();
        } catch (ClassNotFoundException | IllegalArgumentException e) {
          throw new IOException("A damaged line came through the pipe", e);
        }
      } else if (!line.isEmpty()) {
        otherLines.accept(line);
      }
    }
    return null;
  }
}
