# Logins with long names took a node far beyond its memory

A session kept a user's name of any length while its password waited to be hashed, and a name that no user can have is now refused at once.

**How it showed.** In `tools/defects/long_user_names.py`, 400 connections that sent `AUTH` with names of a megabyte took a node of 256 MiB to 490 MiB, and in another run to 998. That takes a login, but no rights.

**The cause.** Up to 4,096 logins wait for the thread that hashes. Each session kept its name meanwhile, at three bytes for each that was not text, and nothing counted it.

**The fix.** A name of more than 256 bytes gets `WRONGPASS` at once, as such a password did already. The limit is public, so the quick answer gives no user away.

**The test.** `a_name_that_no_user_can_have_is_not_kept_for_its_password_to_be_hashed`.

**Wrong guesses.** None.

**The cost.** None.
