package dev.leasehold;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names JSON fields that a class once had. <b>A write drops what they hold</b>, whereas any other
 * field that the class lacks makes it fail. Add it when you remove a field, once no running build
 * uses that. A setter that only reads the field may first move its contents into another. If
 * another build brings the field back and sets it, it counts as unknown here until it is retired.
 *
 * <p>{@link Codecs#json} refuses a class that still stores such a field: see {@link Reinterpreted}.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Retired {
  /** The fields' names, as they are stored. */
  String[] value();
}
