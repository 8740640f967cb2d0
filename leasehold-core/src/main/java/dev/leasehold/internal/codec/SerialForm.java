package dev.leasehold.internal.codec;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What an object tells Java's serialization, which is the one way to see behind closed or transient
 * fields. The objects that it holds are set aside as parts, so they need not be serializable.
 */
final class SerialForm {
  private record Part(int index) implements Serializable {}

  final List<Object> parts = new ArrayList<>();

  final byte[] bytes;
  private final Map<String, Class<?>> classes = new HashMap<>();

  /**
   * Serializes the object, and of the objects inside it those that count as its own.
   *
   * @throws IOException if it is not serializable
   */
  SerialForm(Object whole, Predicate<Object> own) throws IOException {
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    try (ObjectOutputStream out =
        new ObjectOutputStream(written) {
          private boolean begun;

          {
            enableReplaceObject(true);
          }

          @Override
          protected void annotateClass(Class<?> type) {
            classes.put(type.getName(), type);
          }

          @Override
          protected Object replaceObject(Object held) {
            if (!begun || own.test(held)) {
              begun = true;
              return held;
            }
            parts.add(held);
            return new Part(parts.size() - 1);
          }
        }) {
      out.writeObject(whole);
    }
    bytes = written.toByteArray();
  }

  /** Builds the object anew from the same parts. It has its state, and none of its caches. */
  Object rebuild() throws IOException {
    try (ObjectInputStream in =
        new ObjectInputStream(new ByteArrayInputStream(bytes)) {
          {
            enableResolveObject(true);
            // A filter of the JVM's is meant for strangers' bytes, and these were made just now.
            setObjectInputFilter(met -> ObjectInputFilter.Status.ALLOWED);
          }

          @Override
          protected Class<?> resolveClass(ObjectStreamClass named) throws ClassNotFoundException {
            Class<?> type = classes.get(named.getName());
            if (type == null) {
              throw new ClassNotFoundException(named.getName());
            }
            return type;
          }

          @Override
          protected Object resolveObject(Object held) {
            return held instanceof Part part ? parts.get(part.index) : held;
          }
        }) {
      return in.readObject();
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }
}
