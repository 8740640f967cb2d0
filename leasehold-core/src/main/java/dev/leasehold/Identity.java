package dev.leasehold;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says when two objects of a class that is stored as JSON are the same thing. It matters only
 * during a rolling deploy: an old build that replaces such an object with a changed copy can then
 * keep the fields that only the new build knows. Without it, a write for which that is in doubt
 * fails.
 *
 * <pre>
 * &#64;Identity("serial") record Item(long serial, int wear) {}
 * &#64;Identity record Position(int x, int y) {}
 * </pre>
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Identity {
  /**
   * The JSON fields that tell one thing from another. With none, the object is a part of whatever
   * holds it, and the object that takes its place there is the same thing.
   */
  String[] value() default {};
}
