# `status` said that a standby serves

Its first line now says that the shards stand by, or are being restored, and serve nobody.

**Who found it.** An independent model's test of a studio's work by the manual.

**How it showed.** A standby and a half-restored cluster began with "HEALTHY: all 4 shards serve".

**The cause.** The verdict counted leaders only. It still begins with `HEALTHY`, since the runbooks wait for that word on a standby too.

**The test.** The first process test of `standby.rs` that follows a backup asserts the words.
