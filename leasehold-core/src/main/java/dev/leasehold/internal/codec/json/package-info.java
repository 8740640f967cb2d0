/**
 * Values as JSON, through Jackson, for a fleet in which two builds of a model run side by side.
 *
 * <p>{@code JsonCodec} is the way in. It has one of two bindings: {@code RecordBinding} for plain
 * records, and otherwise {@code MapperBinding}, for which {@code Mappers} sets Jackson up and
 * {@code TypeSurvey} decides what can be decided once for a type.
 *
 * <p>Fields that this build does not know follow the object that held them, in three steps:
 *
 * <ol>
 *   <li>On decoding, {@code UnknownFields} compares the stored JSON with what this build would
 *       write for it, and {@code Attachments} ties the difference to the decoded objects, weakly.
 *   <li>On encoding, every such object is written with its fields, wherever it has been put.
 *   <li>Objects that a write has rebuilt have no attachment. {@code Inheritance} gives them the
 *       fields of the objects that they replace where that is sure, and otherwise fails the write.
 * </ol>
 *
 * <p>A value with no unknown field needs none of this, and no tree is built for it.
 */
package dev.leasehold.internal.codec.json;
