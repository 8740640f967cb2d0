/**
 * Values as JSON, through Jackson, for a fleet in which two builds of a model run side by side.
 *
 * <p>{@code JsonCodec} is the way in. It has one of two bindings: {@code RecordBinding} for plain
 * records, and otherwise {@code MapperBinding}, for which {@code Mappers} sets Jackson up and
 * {@code TypeSurvey} decides what can be decided once for a type.
 *
 * <p>Three rules keep one build from damaging what another has stored:
 *
 * <ol>
 *   <li>Decoding must give every stored field back, or find it unknown. {@code RoundTrip} compares
 *       the stored JSON with what this build would write for it.
 *   <li>{@code Attachments} ties unknown fields to the decoded objects, weakly, and each such
 *       object is written with its fields, wherever it has been put.
 *   <li>An object that a write has rebuilt has no attachment. {@code FieldCarrier} gives it the
 *       fields of its key or of its {@code Identity}, and fails the write if it may need others.
 * </ol>
 *
 * <p>No tree is built for a value that this build would write exactly as it is stored.
 */
package dev.leasehold.internal.codec.json;
