package dev.leasehold;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says what {@link Codecs#json} stores for a field whose getter does more than return it. It is
 * needed where the getter's result may depend on something outside the object, such as a clock or a
 * cipher. Put it on the field, on the getter, or on the class for all of its getters.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD, ElementType.TYPE})
public @interface Stored {
  /** The two things that can be stored. */
  enum As {
    /** The field's own contents. The getter is not called. */
    FIELD,
    /** The getter's result, which the setter or the constructor turns back, as a cipher's does. */
    GETTER
  }

  /** Which of the two is stored. */
  As value();
}
