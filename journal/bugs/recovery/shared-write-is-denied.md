# A write that a retry has made beside its intent is listed as not applied

**Fixed.** It came with shared lists and delegated strings, after `b6749427`.

**Who found it.** An independent model's reading of the code. No run of real processes has shown it.

**How it showed.** In a test, an append's intent stood while the same append was made again, and the audit still vouched that nothing had repeated it. An operator who followed the listing would append twice.

**The cause.** The audit supposed that only an add can be repeated while its intent stands, and so looked for later writes only from the intent's end. Appends and the writes of a delegated string share their key too. The write of a member, and a loan, still keep a retry waiting.

**The fix.** Any write that can be shared is proved unrepeated only if the log shows its key unwritten since the intent was made. Nothing in an intent's row said that its string was delegated, so such a row now begins with a mark. Otherwise every `SET` whose intent is older than the log would have been in doubt.

**The cost.** Such a row has eight more bytes, and `46479ff47` cannot read it, which the disk's format 13 covers. An intent that was logged by that release has no mark, so it is judged rightly only while the log reaches back to it.

**The tests.** Those in `loss_scans/shared_keys.rs`. The mutants are `recover_repeated_append` and `delegated_intent_says_so`.
