package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A format with the names of months or days. Releases before 0.8.0 let each process write them in
 * its own locale, so a text that the format's locale cannot parse is read if the common locales
 * that could have written it all mean the same by it.
 */
record NamedDates(String pattern, Locale locale) {
  private static final Pattern NAMES = Pattern.compile("MMM|LLL|QQQ|qqq|eee|ccc|[EaBGz]");

  /** The letters of a pattern that stand for the same digits in every locale. */
  private static final Pattern NUMERIC =
      Pattern.compile("([yudDHhKkmsSnNAXxV]|(?<!M)MM?(?!M)|(?<!Z)Z{1,3}(?!Z)|ZZZZZ|[^A-Za-z])*");

  /** Loading the names of all of the JDK's locales would hold a member up for several seconds. */
  private static final List<Locale> WRITERS =
      Stream.of(
              "en en-AU en-CA en-GB en-IN ar bg ca cs da de de-AT de-CH el es es-419 es-MX et fi fr",
              "fr-CA he hi hr hu id it ja ko lt lv ms nb nl pl pt pt-PT ro ru sk sl sr sv th tr uk",
              "vi zh zh-HK zh-TW")
          .flatMap(tags -> Stream.of(tags.split(" ")))
          .map(Locale::forLanguageTag)
          .toList();

  /** Has a mapper read other locales' dates, and list the formats that it meets. */
  static void addTo(ObjectMapper mapper, Set<NamedDates> met) {
    BeanDeserializerModifier translating =
        new BeanDeserializerModifier() {
          private static final long serialVersionUID = 1;

          @Override
          public JsonDeserializer<?> modifyDeserializer(
              DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> given) {
            Class<?> type = bean.getBeanClass();
            boolean date =
                TemporalAccessor.class.isAssignableFrom(type)
                    || Date.class.isAssignableFrom(type)
                    || Calendar.class.isAssignableFrom(type);
            return date && given.getClass().getName().startsWith("com.fasterxml.")
                ? new Translating(given, met, null)
                : given;
          }
        };
    mapper.registerModule(
        new SimpleModule(NamedDates.class.getName()).setDeserializerModifier(translating));
  }

  /** Refuses a pattern that processes in different locales would write or read differently. */
  static void refuseLocal(
      JsonFormat.@Nullable Value format, JavaType type, String place, SerializationConfig config) {
    if (format == null || !holdsDates(type) || !format.hasPattern()) {
      return;
    }
    String letters = lettersOf(format.getPattern());
    if (format.hasLocale()) {
      // Older releases of Jackson take all of "en_GB" for a language, and so count other weeks.
      if (letters.matches(".*[wW].*") && format.getLocale().getLanguage().matches(".*[-_].*")) {
        throw new IllegalArgumentException(
            "The number of a week depends on the locale, so the @JsonFormat of "
                + place
                + " needs one that every Jackson reads alike, and this one ignores its country."
                + " If this Jackson wrote the stored values, name the locale \"en\"."
                + " If a newer one did, upgrade Jackson");
      }
    } else if (config.getLocale().equals(new ObjectMapper().getSerializationConfig().getLocale())) {
      if (!NUMERIC.matcher(letters).matches()) {
        throw new IllegalArgumentException(
            ("The pattern \"%s\" depends on each process's locale, so the @JsonFormat of %s needs"
                    + " one. Add the one that wrote your stored values, such as locale = \"%s\"")
                .formatted(format.getPattern(), place, config.getLocale()));
      }
      refuseLocalCalendar(type, place);
    }
  }

  /**
   * The pattern of a {@code Date} counts years in its locale's calendar, and does not say which.
   */
  private static void refuseLocalCalendar(JavaType type, String place) {
    if (!holdsOldDates(type)) {
      return;
    }
    String calendar = Calendar.getInstance(Locale.getDefault()).getCalendarType();
    if (!calendar.equals("gregory")) {
      throw new IllegalArgumentException(
          ("This process's locale counts years in the %s calendar, so the @JsonFormat of %s needs"
                  + " a locale. Stored values still read if you name the locale that wrote them")
              .formatted(calendar, place));
    }
  }

  /** Whether a pattern stands for the same digits in every locale. */
  static boolean isNumeric(String pattern) {
    return NUMERIC.matcher(lettersOf(pattern)).matches();
  }

  private static String lettersOf(String pattern) {
    return pattern.replaceAll("'[^']*'", "");
  }

  private static boolean holdsDates(JavaType type) {
    return holds(type, TemporalAccessor.class) || holdsOldDates(type);
  }

  private static boolean holdsOldDates(JavaType type) {
    return holds(type, Date.class) || holds(type, Calendar.class);
  }

  private static boolean holds(JavaType type, Class<?> kind) {
    return type.isTypeOrSubTypeOf(kind)
        || (type.isArrayType() && holds(type.getContentType(), kind))
        || type.getBindings().getTypeParameters().stream().anyMatch(each -> holds(each, kind));
  }

  boolean areSame(Node stored, Node seen) {
    return stored.kind == Node.Kind.TEXT && seen.text.equals(translate(stored.text));
  }

  /** Returns the text as this locale writes it, or null if none or several could be meant. */
  private @Nullable String translate(String text) {
    DateTimeFormatter own;
    try {
      own = DateTimeFormatter.ofPattern(pattern, locale);
    } catch (IllegalArgumentException onlyForSimpleDateFormat) {
      return null;
    }
    Set<String> meanings = new HashSet<>();
    for (Locale other : WRITERS) {
      DateTimeFormatter theirs = own.withLocale(other);
      try {
        if (theirs.parseUnresolved(text, new ParsePosition(0)) != null) {
          TemporalAccessor date = theirs.parse(text);
          if (theirs.format(date).equals(text)) {
            meanings.add(own.format(date));
          }
        }
      } catch (DateTimeException notTheirs) {
        // No process of that locale has written it.
      }
    }
    return meanings.size() == 1 ? meanings.iterator().next() : null;
  }

  private static final class Translating extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private final transient Set<NamedDates> met;
    private final transient @Nullable NamedDates format;

    Translating(JsonDeserializer<?> plain, Set<NamedDates> met, @Nullable NamedDates format) {
      super(plain);
      this.met = met;
      this.format = format;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
      return new Translating(plain, met, format);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty property) throws JsonMappingException {
      JsonDeserializer<?> plain =
          context.handleSecondaryContextualization(
              _delegatee, property, context.constructType(handledType()));
      JsonFormat.Value declared = findFormatOverrides(context, property, handledType());
      if (declared == null
          || !declared.hasPattern()
          || !NAMES.matcher(lettersOf(declared.getPattern())).find()) {
        return plain;
      }
      Locale locale = declared.hasLocale() ? declared.getLocale() : context.getLocale();
      return new Translating(plain, met, new NamedDates(declared.getPattern(), locale));
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
      if (format == null || !in.hasToken(JsonToken.VALUE_STRING)) {
        return super.deserialize(in, context);
      }
      String text = in.getText();
      try {
        return super.deserialize(in, context);
      } catch (JsonMappingException | IllegalArgumentException notOwn) {
        String translated = format.translate(text);
        if (translated == null) {
          throw notOwn;
        }
        met.add(format);
        try (JsonParser again = new TextNode(translated).traverse(in.getCodec())) {
          again.nextToken();
          return super.deserialize(again, context);
        }
      }
    }
  }
}
