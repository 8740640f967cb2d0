/**
 * Values as JSON. What is stored is an object's state, and decoding gives that state back or says
 * that it has not.
 *
 * <p>{@code JsonCodec} is the way in. A {@code Binding} describes its type once, as a graph of
 * {@code Shape}s from a closed set: {@code RecordBinding} does so for plain records, and {@code
 * MapperBinding} asks Jackson's mapper for the names of all others. The shapes write and read.
 *
 * <ul>
 *   <li>{@code ClassRules} refuses a class whose stored state would depend on a clock or the like.
 *   <li>{@code Assembly} runs constructors and setters, and {@code Settling} then sees to it that
 *       each field holds what was stored.
 *   <li>What Jackson or the application converts is a {@code ConvertedShape}, which {@code
 *       LeafCheck} judges alone. {@code Callbacks} hands the objects inside it back to the shapes.
 * </ul>
 */
package dev.leasehold.internal.codec.json;
