package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.ConversionCode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Examines each of a mapper's handlers once, however many fields it serves. For one thread at a
 * time.
 */
final class HandlerCodes {
  private final ClassFiles files = new ClassFiles();
  private final IdentityHashMap<Object, Map<List<ConversionCode>, ConversionCode>> known =
      new IdentityHashMap<>();

  ConversionCode of(Object handler) {
    return of(handler, List.of());
  }

  ConversionCode of(Object handler, List<ConversionCode> reading) {
    return known
        .computeIfAbsent(handler, unused -> new HashMap<>())
        .computeIfAbsent(reading, unused -> ConversionCode.ofHandler(files, handler, reading));
  }
}
