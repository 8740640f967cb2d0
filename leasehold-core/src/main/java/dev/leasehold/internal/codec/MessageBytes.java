package dev.leasehold.internal.codec;

import org.jspecify.annotations.Nullable;

/** Encodes a message of Protocol Buffers, on whose library this module does not depend. */
final class MessageBytes {
  private MessageBytes() {}

  /**
   * Returns bytes that equal messages share, or null if this is no message of a generated class.
   */
  static byte @Nullable [] of(Object value) {
    try {
      ClassLoader loader = value.getClass().getClassLoader();
      Class<?> message = Class.forName("com.google.protobuf.MessageLite", false, loader);
      // The bytes of a dynamic message do not show its type, and nor does its class.
      if (!message.isInstance(value)
          || value.getClass().getName().equals("com.google.protobuf.DynamicMessage")) {
        return null;
      }
      Class<?> stream = Class.forName("com.google.protobuf.CodedOutputStream", false, loader);
      byte[] bytes = new byte[(Integer) message.getMethod("getSerializedSize").invoke(value)];
      Object out = stream.getMethod("newInstance", byte[].class).invoke(null, (Object) bytes);
      stream.getMethod("useDeterministicSerialization").invoke(out);
      message.getMethod("writeTo", stream).invoke(value, out);
      return bytes;
    } catch (ReflectiveOperationException notEncoded) {
      return null;
    }
  }
}
