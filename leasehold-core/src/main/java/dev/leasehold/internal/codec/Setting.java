package dev.leasehold.internal.codec;

/**
 * What one stored object has in one field.
 *
 * @param field its name, which means the same to every build's codec
 * @param content its JSON, or another text that is equal for equal contents
 * @param holder the name of the class that lacks the field, if a read of JSON has missed it, or ""
 */
public record Setting(String field, String content, String holder) {
  /** Stands for something that a codec cannot name. */
  public static final Setting UNNAMED = new Setting("", "");

  /** Stands for the absence of elements that a decoding has added, which a copy would store. */
  public static final Setting ABSENCE = new Setting("", "absence");

  public Setting(String field, String content) {
    this(field, content, "");
  }

  /** Returns the same field of the same class, whatever it holds. */
  public Setting withoutContent() {
    return new Setting(field, "", holder);
  }
}
