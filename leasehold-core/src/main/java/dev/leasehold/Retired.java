package dev.leasehold;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names JSON fields that a class once had. A write drops them, whereas any other field that the
 * class lacks makes it fail. Add it when you remove a field, once no running build uses that. If
 * another build brings the field back and sets it, it counts as unknown here until it is retired.
 *
 * <p>For a field that the class still has, it retires the forms in which the field was stored
 * before. Decoding may then change the field, as a new type or a stricter constructor does, and a
 * write stores that change. Without it, such a value cannot be read.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Retired {
  /** The fields' names, as they are stored. */
  String[] value();
}
