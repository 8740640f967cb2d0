# An authority that was commented out was still trusted

**Found by** a model-run test of the servers and their tools, in `CommentedOutAuthorityStillAdmits`. It broke SE2 and SE7.

**How it showed.** An authority was dropped from `ca.crt` by putting `# ` before its lines, which OpenSSL honours. Newly started servers
still admitted its certificates, and one overwrote a key.

**Cause.** `PemFiles` looked for `-----BEGIN` anywhere in the text, and the MIME decoder skips every character outside its alphabet.

**Fix.** A block starts its line, and its body holds only Base64 and white space. A body that is partly commented out is called damaged.

OpenSSL's own rule, the first column only, was not taken. 0.9.1 reads blocks that are indented, that follow a byte order mark, or that
follow the block before with no line break. Passing over those would drop an authority that is in use, so they still count.

**Cost.** A block with other text before it on its line no longer counts.

**Test.** `TlsTrustTest.anAuthorityThatIsCommentedOutIsNotTrusted`. `authoritiesMayBeIndentedOrJoinedWithNoLineBreak` keeps the forms that worked.
