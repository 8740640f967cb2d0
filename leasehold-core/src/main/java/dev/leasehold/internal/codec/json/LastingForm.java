package dev.leasehold.internal.codec.json;

/** The forms of an argument from which stored receipts have their fingerprints. */
public enum LastingForm {
  /** Of 0.7: in the class's order, without the unset fields that are null, 0 or false. */
  WITHOUT_ZEROS,
  /** Of 0.8: in the class's order, without any unset field. */
  WITHOUT_DEFAULTS,
  /** The state alone, by the order of its names. Nothing in it comes from a computed getter. */
  BY_NAME
}
