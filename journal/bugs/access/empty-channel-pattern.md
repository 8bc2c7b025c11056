# A bare `&` was stored as `resetchannels`

`ACL SETUSER` now refuses a channel rule that has no pattern.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** `ACL LIST` showed the rule as `resetchannels`, so a replay of that line, as in a restore, dropped the channel rules before it.

**The cause.** The empty pattern is how a user records that its channels were reset.

**The fix.** A bare `&` is refused like any unknown rule. A user that already has one keeps it, and is listed as before.

**The test.** The process test of channel rules, in `pubsub.rs`.

**Wrong guesses.** None.

**The cost.** None.
