# A new password that was in force was answered with `UNKNOWN`

An edit that replaced a password seemed undone whenever another edit closely followed it, and a node now compares the user with the one that it proposed.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** In `tools/defects/password_reset_called_undone.py`, three admins edited different users. Some uses of `reset >password` answered that they may have been undone, though each password worked.

**The cause.** Since `13d55cdb`, a node that passes over its own edition applies the edit to the latest table, and expects no change. A new salt always made one.

**The fix.** The edit is also in force if the latest table has its user exactly as it was proposed.

**The test.** `a_new_password_is_in_force_unless_a_later_edit_has_undone_it`. The script is a race, and can pass without the fix.

**Wrong guesses.** None.

**The cost.** None. The answer is still `UNKNOWN` if the later edit changed the same user.
