package dev.leasehold.http;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;

/** Kotlin's unsigned numbers are stored as their signed bits, and clients see their values. */
final class UnsignedNumbers {
  private static final Map<String, Integer> BITS =
      Map.of("kotlin.UByte", 8, "kotlin.UShort", 16, "kotlin.UInt", 32, "kotlin.ULong", 64);

  private UnsignedNumbers() {}

  /** Returns how many bits a class has if it is one of them, and otherwise 0. */
  static int bitsOf(String className) {
    return BITS.getOrDefault(className, 0);
  }

  static Json.Numeral outward(Json.Numeral stored, int bits) {
    BigInteger signed = new BigInteger(stored.text());
    return new Json.Numeral(signed.mod(BigInteger.ONE.shiftLeft(bits)).toString());
  }

  static Json.Numeral inward(Json.Numeral sent, int bits, Walk walk) {
    BigDecimal number = new BigDecimal(sent.text());
    BigInteger end = BigInteger.ONE.shiftLeft(bits);
    if (number.signum() < 0
        || number.compareTo(new BigDecimal(end)) >= 0
        || number.stripTrailingZeros().scale() > 0) {
      throw Fault.BAD_VALUE.because(
          walk.place() + " must be a whole number from 0 to " + end.subtract(BigInteger.ONE));
    }
    BigInteger whole = number.toBigInteger();
    return new Json.Numeral((whole.testBit(bits - 1) ? whole.subtract(end) : whole).toString());
  }
}
