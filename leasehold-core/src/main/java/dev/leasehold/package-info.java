/**
 * Leasehold's API. Start at {@link dev.leasehold.Leasehold}.
 *
 * <p>The rest of this page has the exact rules for two builds that share a table whose class has no
 * {@linkplain dev.leasehold.Codecs#versioned declared version}. The manual's page "Changing a
 * class" has the steps to take.
 *
 * <h2>Builds that are refused</h2>
 *
 * <p>The cluster keeps an <i>entry</i> with the fields of every build that has opened a JSON table.
 * A build that was admitted once can come back. {@link dev.leasehold.Leasehold#table} refuses a
 * build that does any of these:
 *
 * <ul>
 *   <li>It adds a field and lacks another of the same kind, which looks like a rename. Use
 *       {@code @JsonAlias}, or list the old field in {@link dev.leasehold.Retired} if the two are
 *       unrelated.
 *   <li>It gives a field an alias that names another field, even a retired one.
 *   <li>It adds a field under a name that a build has retired or has had as an alias, or in a used
 *       place of a class that is stored as an array.
 *   <li>It changes a field's kind: a number to a time or a text, a {@code float} to a {@code
 *       double}, a list to an unordered set, or a computed getter to a field.
 *   <li>It changes the default of a field that any build leaves out, by {@code @JsonInclude} or
 *       because it lacks the field. A new check that keeps the default is fine.
 *   <li>It gives a stored ordinal or code to another constant. If a constant only has a new name,
 *       put the former one in its {@code @JsonAlias}.
 *   <li>It names a constant or a subtype as another's alias was, gives a subtype's id to another
 *       class, or merges two by an alias. If a subtype's class only has a new name, list it with
 *       {@code names = {"id", "FormerClass"}}.
 *   <li>It changes a format, a mapper's setting, or the code or settings of a serializer or
 *       converter. Moving, renaming or recompiling that code is no change. {@code leasehold schema
 *       --accept} admits a change that keeps every value's meaning.
 * </ul>
 *
 * <p>Give a serializer only the settings that it needs. All that it reads from its own fields
 * counts, so a large map slows the opening of the table, and a setting that differs between
 * processes refuses the second one. Fill no ordered collection from {@code Set.of} or {@code
 * Map.of}, whose order differs in each JVM. Keep each lambda that you pass to a serializer in a
 * {@code static final} field, or a switch between two goes unnoticed.
 *
 * <h2>Added fields</h2>
 *
 * <p>A field is <i>unset</i> while it holds what a missing one reads as. A default may be a deeply
 * immutable object in a {@code static final} field. While a member that has opened the table lacks
 * the field, it is <i>held</i>: a write that would set it in a value, an argument, an event or a
 * result is refused. So a canary makes no call of the old builds fail. The hold also binds {@code
 * put}, {@code import}, {@code restore-key} and {@link dev.leasehold.History#restore}.
 *
 * <p>A member that does not answer counts until its lease ends. The first such write after the last
 * old member has left ends the hold for good, provided that the coordinator and the entry's shard
 * are up.
 *
 * <p>{@code leasehold schema --retire} holds the field again, and no process needs a restart. It
 * refuses a field that the table's first build had. History, feeds, results and waiting timers keep
 * a retired field. While it is held, old builds read those without it. A service passes over it in
 * events only once a table of its own has retired it. A build that has the field may come back with
 * the same default, and finds it unset.
 *
 * <h2>Unknown fields</h2>
 *
 * <p>A field is <i>unknown</i> to a build if it is set and the build lacks it. That build reads the
 * value in part, and writes nothing that could lose the field. This holds for every codec that
 * {@linkplain dev.leasehold.Codec#keepsUnknownFields keeps unknown fields}. With a codec that wraps
 * JSON, a new field is unknown even while it is unset.
 *
 * <ul>
 *   <li>A read gets the known fields. A {@code Set} keeps elements that now look equal.
 *   <li>{@code update}, {@code put} and {@code compareAndSet} on that key are refused. {@code
 *       delete} and {@code erase} remove the whole value.
 *   <li>A procedure on that key runs at a member that has the field, under the same name and
 *       version, so keep old versions registered. It is refused if there is no such member, if it
 *       deletes the value without getting it, or if its argument can hold a stored class that
 *       differs between the builds.
 *   <li>A result that has the field counts as a read if it is the JSON value with which the
 *       procedure left a key, and the key expires no sooner than before. Any other may be the
 *       field's only copy, so the call throws {@link dev.leasehold.AlreadyAppliedException}, and a
 *       retry through a new build gets the result.
 *   <li>A timer in whose argument the field is set fails, and waits for a build that has it.
 * </ul>
 *
 * <p>After a read in part, the process refuses puts, deletes, lambdas, unregistered procedures and
 * arguments for every key whose type can hold that class. Its registered procedures go on, unless
 * one would remove or change what the process has missed, or have it expire sooner. A retry of a
 * request that has run still gets its first outcome.
 *
 * <p>That ends when the field is retired. It ends only with the process if the table is not JSON,
 * if your own code has called {@code decode} on such bytes, or if a wrapping codec does not pass on
 * {@code keepsUnknownFields}. Decoding the {@code argument()} of a history entry or a timer counts
 * as an ordinary read.
 *
 * <h2>Arguments, results and events</h2>
 *
 * <p>These have no entry, so no build is refused for them. Instead, their JSON ends with white
 * space that records what its writer meant. A build passes over a field that it lacks while that is
 * unset. A build that would read any other part in another sense does not read it:
 *
 * <ul>
 *   <li>For a call's argument, the caller runs the procedure.
 *   <li>A timer fails, and waits for a build that reads it as it was written.
 *   <li>An event, or an argument in history, throws {@link dev.leasehold.CodecException}.
 *   <li>For a result, the call throws {@link dev.leasehold.AlreadyAppliedException}.
 * </ul>
 *
 * <p>So make such a change under a new field, topic or procedure version, or list the field in
 * {@link dev.leasehold.Reinterpreted}. A change that you have accepted for a table also passes in
 * the members that open that table. A consumer with a class of its own may take any field as a
 * plain text or number. A renamed class counts as such a class, so do not rename an event's class
 * in a deploy that changes its formats.
 *
 * <p>The white space counts against none of the {@link dev.leasehold.Limits}. But a run fails if
 * that, its events, timers and results, its old values and twice its new ones pass 48 MiB together.
 */
package dev.leasehold;
