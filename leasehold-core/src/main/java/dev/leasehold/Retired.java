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
 *
 * <p>Such a setter has {@code @JsonSetter} with the retired name, and runs after all other fields
 * have been read. It may fill fields that are unset. If it changes one that is set, the read fails,
 * unless that field is {@link Reinterpreted}. A constructor, a builder or a {@code @JsonAnySetter}
 * that converts needs that annotation too. A build without the setter is refused until every value
 * has been rewritten. <b>Old builds read a moved value without the field</b>, and nothing moves it
 * back, so prefer {@link Codecs#versioned}.
 *
 * <p>An inner object may keep a retired field's contents in a {@code transient} field, for its
 * holder's setter to move on. The read fails if the holder moves them in its constructor into a
 * field that a setter would replace, or has a {@code @JsonAnySetter} or a deserializer.
 *
 * <p>A class that is stored as an array can drop only its last places, and must list each name that
 * they have had. A field that a rollback brings back is held while a build that drops it runs. Once
 * that hold has ended, run {@code leasehold schema --retire} before you remove the field again.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Retired {
  /** The fields' names, as they are stored. */
  String[] value();
}
