package dev.leasehold.internal.call;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.FieldSurvey;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.AskIndex;
import dev.leasehold.internal.peer.TrialMessage.AskUsage;
import dev.leasehold.internal.peer.TrialMessage.Convert;
import dev.leasehold.internal.peer.TrialMessage.Converted;
import dev.leasehold.internal.peer.TrialMessage.IndexIs;
import dev.leasehold.internal.peer.TrialMessage.OfferFields;
import dev.leasehold.internal.peer.TrialMessage.Rewritten;
import dev.leasehold.internal.peer.TrialMessage.Tried;
import dev.leasehold.internal.peer.TrialMessage.TryToRead;
import dev.leasehold.internal.peer.TrialMessage.UsageIs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.schema.PayloadType;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.value.OutsideValues;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Usage;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.wire.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes answers to this member's {@link TrialCall}s, and answers those of others. */
public final class Trials {
  private static final int MOST_CHARACTERS = 300;

  /** A slow codec answers for some of the values, so that its member is not taken for gone. */
  private static final long MOST_NANOS = Timing.SECOND_NANOS;

  final Map<Long, TrialCall> open = new HashMap<>();
  private final Router router;

  /** The askers whose values are being decoded. A class that hangs takes one thread for each. */
  private final Set<Address> served = new HashSet<>();

  Trials(Router router) {
    this.router = router;
  }

  public void receive(Address from, TrialMessage message) {
    if (message instanceof TryToRead question) {
      answer(from, question);
    } else if (message instanceof AskUsage question) {
      List<Usage> usages = router.host.keys.schemas.versions.describe(question.subject());
      router.context.env.send(from, new UsageIs(question.number(), usages));
    } else if (message instanceof AskIndex question) {
      answer(from, question);
    } else if (message instanceof Convert question) {
      answerAside(from, () -> new Converted(question.number(), conversionsFor(question)));
    } else if (message instanceof OfferFields question) {
      answerAside(from, () -> new Converted(question.number(), offersFor(question)));
    } else if (open.containsKey(message.number())) {
      open.get(message.number()).heard(from, message);
    }
  }

  private void answer(Address asker, TryToRead question) {
    OwnedTable table = router.host.keys.table(question.table());
    Codec<?> codec = table.isUsable() ? table.codec() : null;
    if (codec == null || PlainCodecs.isOne(codec)) {
      router.context.env.send(asker, new Tried(question.number(), false, List.of()));
      return;
    }
    VersionUse use = table.versions;
    Env env = router.context.env;
    // A command of 0.12.0 takes only a whole answer.
    long mostNanos = env.level(asker).has(Level.V0_13) ? MOST_NANOS : Long.MAX_VALUE;
    answerAside(
        asker,
        () -> {
          long beganNanos = env.clock().nanos();
          List<Conversion> made = new ArrayList<>();
          for (byte[] value : question.values()) {
            made.add(rewritten(codec, use, value));
            if (env.clock().nanos() - beganNanos > mostNanos) {
              break;
            }
          }
          return new Rewritten(question.number(), made);
        });
  }

  private void answer(Address asker, AskIndex question) {
    Definition index = Objects.requireNonNull(Definition.named(question.name()));
    OwnedTable table = router.host.keys.table(index.table());
    Codec<?> codec = table.isUsable() ? table.codec() : null;
    answerAside(
        asker,
        () ->
            new IndexIs(
                question.number(),
                (codec == null ? index : FieldSurvey.typed(index, codec)).name()));
  }

  private List<Conversion> conversionsFor(Convert question) {
    int version = question.version();
    return router.host.keys.schemas.versions.usesOf(question.subject()).stream()
        .filter(use -> use.written() != null && use.codec.range.reads(version))
        .limit(1)
        .flatMap(use -> question.values().stream().map(each -> converted(use, each, version)))
        .toList();
  }

  private List<Conversion> offersFor(OfferFields question) {
    return router.host.keys.schemas.versions.usesOf(question.subject()).stream()
        .filter(use -> use.codec.range.newest() == question.version())
        .map(use -> offer(use, question.entry()))
        .toList();
  }

  private static Conversion offer(VersionUse use, byte[] entry) {
    try {
      VersionEntries build = new VersionEntries(use.subject, use.codec, () -> true);
      return new Conversion(build.offered(SchemaEntry.of(entry)).toBytes(), "");
    } catch (CodecException misfit) {
      return new Conversion(null, String.valueOf(misfit.getMessage()));
    }
  }

  /** A timer's legend tells the old build that a function down has made its argument. */
  private static Conversion converted(VersionUse use, byte[] stored, int version) {
    Conversion made = use.convert(stored, null, version);
    return use.subject.kind() == Subject.Kind.TIMERS
        ? new Conversion(
            PayloadType.withLegend(use.codec, Value.of(made.bytes())).bytes(), made.problem())
        : made;
  }

  /** The application's code must not hold up the engine. */
  private void answerAside(Address asker, Supplier<TrialMessage> work) {
    Context context = router.context;
    if (served.add(asker)) {
      Runnable answering =
          () -> {
            TrialMessage answer = work.get();
            context.env.execute(
                () -> {
                  served.remove(asker);
                  context.env.send(asker, answer);
                });
          };
      context.settings.sideThreads().execute(answering);
    }
  }

  private static Conversion rewritten(Codec<?> codec, @Nullable VersionUse use, byte[] value) {
    Conversion made;
    try {
      Codec<?> plain = use == null ? codec : use.codec.plain;
      if (plain instanceof Schema) {
        byte[] written = OutsideValues.asWritten(codec, value);
        made =
            use == null
                ? new Conversion(written, "")
                : use.convert(written, null, VersionMark.versionOfAny(value));
        // The way up to this build's class and down again may discard what older builds use.
        boolean isOwn = use == null || VersionMark.versionOfAny(value) == use.codec.range.newest();
        if (made.bytes() != null && made.problem().isEmpty()) {
          made =
              plain instanceof JsonCodec
                  ? GivenJson.orWritten(value, made.bytes(), isOwn)
                  : isOwn ? made : new Conversion(value, "");
        }
      } else {
        // An application's own codec may read only a part, and not say so.
        var unused = OutsideValues.readWhole(codec, value);
        made = new Conversion(value, "");
      }
    } catch (Throwable thrown) {
      made = new Conversion(null, problemOf(thrown));
    }
    if (made.problem().isEmpty()) {
      return made;
    }
    try {
      var unused = OutsideBytes.read(codec, value);
      return new Conversion(value, made.problem());
    } catch (Throwable thrown) {
      return new Conversion(null, problemOf(thrown));
    }
  }

  private static String problemOf(Throwable thrown) {
    String text = thrown.getMessage() == null ? thrown.toString() : thrown.getMessage();
    return "it throws: " + text.substring(0, Math.min(text.length(), MOST_CHARACTERS));
  }
}
