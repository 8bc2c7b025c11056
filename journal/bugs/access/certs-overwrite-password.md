# A renewal of certificates overwrote the admin's password

`tallyport certs` now refuses a folder that has `admin.password` without `admin.hash`.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In a folder that lacked `admin.hash`, the command wrote a new password over `admin.password`, and exited with 0. The cluster kept its first password, which was then nowhere. `f4bd482c` has the bug too.

**The cause.** `open_authority` took the lack of one file for the lack of both.

**The fix.** It refuses, as it does for a key without its authority, and says where a copy of the hash is.

**The test.** `certs_overwrite_password`.

**Wrong guesses.** None.

**The cost.** None.
