# A standby did not narrow a `default` that counted as its own

A follower took any rules without a password for opening the standby's own `default`, and it now takes those that only remove rights.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** In `tools/defects/standby_ignores_narrowing.py`, both clusters took `@admin` from `default`, and later the first took `@write` too. A stranger could write to the promoted standby.

**The cause.** Since `4753b1aa`, a `default` that merely matches the backup's is the standby's own, and so is one whose next rules were noted by a run that was then killed. The follower never compared old rights with new.

**The fix.** The follower sets the backup's rules if the standby's cover each of their rights, keys and channels. The user stays the standby's own.

**The test.** The script, and `a_default_that_the_operator_has_narrowed_is_narrowed_further_but_never_widened`.

**Wrong guesses.** Noting the narrowed user as the backup's would let a later checkpoint open it beyond the operator's rules.

**The cost.** None. Rules that remove one right and add another are still left out whole, and the follower names the user. A key pattern covers only itself or, if it ends with `*`, the patterns that begin as it does.
