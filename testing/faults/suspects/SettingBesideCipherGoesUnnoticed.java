// An encrypting converter holds its unit in a plain final field. A start with another unit and the
// same key is admitted, and reads 30 gold as 3. With "control", the unit stays. With "plain", the
// converter has no cipher, and the start is refused.
//
// Promise: P8; docs/internals/schemas.md: what a serializer reads from its own fields counts, and
// only
// "another
// key for code that uses javax.crypto" passes.
// Cause: ConversionCode leaves out all settings of code that encrypts.
import java.util.List;

public class SettingBesideCipherGoesUnnoticed {
  static final String CIPHER =
      """
      try {
        var cipher = javax.crypto.Cipher.getInstance("AES");
        cipher.init(mode, new javax.crypto.spec.SecretKeySpec(new byte[16], "AES"));
        return cipher.doFinal(bytes);
      } catch (java.security.GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
      """;

  public static void main(String[] args) {
    Purses.check(
        args,
        """
        static byte[] crypt(int mode, byte[] bytes) { CIPHER }

        static class Out extends StdConverter<Long, String> {
          final long unit;
          Out(long unit) { this.unit = unit; }
          public String convert(Long gold) {
            return HexFormat.of().formatHex(crypt(1, ("" + gold * unit).getBytes()));
          }
        }
        static class In extends StdConverter<String, Long> {
          final long unit;
          In(long unit) { this.unit = unit; }
          public Long convert(String text) {
            return Long.parseLong(new String(crypt(2, HexFormat.of().parseHex(text)))) / unit;
          }
        }
        """
            .replace("CIPHER", List.of(args).contains("plain") ? "return bytes;" : CIPHER),
        "Out out = new Out(unit); In in = new In(unit);");
  }
}
