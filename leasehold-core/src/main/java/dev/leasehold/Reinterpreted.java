package dev.leasehold;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names JSON fields that a class still has, and whose stored contents this build may read in a new
 * sense, as after a change of type, default or format, or with a stricter constructor. Without it,
 * such a build is refused, or cannot read the value.
 *
 * <p><b>It turns off every check of those fields.</b> Whatever decoding makes of them is stored by
 * the next write, and what they held before is then lost. A name that the class lacks has no
 * effect.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Reinterpreted {
  /** The fields' names, as they are stored. */
  String[] value();
}
