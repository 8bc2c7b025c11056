# An import of one database deleted the keys of another

Without `--delete`, an import deleted live keys whose names changed in another database, and it now deletes only keys that it has seen in the chosen one.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_other_database.py`, abandoned listings expired in database 0 while database 1 was imported. All 200 live listings of those names were deleted from the cluster, and the exit code was 0.

**The cause.** `CLIENT TRACKING` announces names from every database. The import found no such key in its own, and took that for a deletion.

**The fix.** The import keeps a hash of each name that it has seen in the chosen database, until the key has gone from both sides. Its one way to delete a key asks that set first.

**The test.** The script, and `test_only_keys_that_the_chosen_database_has_had_are_deleted`.

**Wrong guesses.** Remembering the keys that were kept at the start would take less memory, but would not protect a key that the cluster gets later. Remembering only the keys that this run has written would leave a sold sword behind, if an earlier run had copied it.

**The cost.** 10 to 20 bytes of memory for each key, unless `--delete` is given.
