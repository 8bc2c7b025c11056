# The manual's audit missed a duplicated item

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** In `tools/defects/audit_recipe_misses_duplicate.py`, one field's name is not UTF-8. The recipe listed a false item 0, and not the duplicated sword.

**The cause.** Such a hash is exported as an array of pairs, and jq's `keys` gives an array's indexes.

**The fix.** The recipe takes the names from either form, and lists those that are not text in base64. It costs nothing.

**The test.** That script, which runs the manual's own commands.
