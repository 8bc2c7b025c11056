# A key from a pipe could begin a backup, but not resume it

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** In `tools/defects/piped_key_cannot_resume.py`, the second run with `--key-file /dev/stdin` said that the key was empty.

**The cause.** The command read the file to make a new key, found that the backup had one, and read it again. It did so too whenever a split overtook its snapshot.

**The fix.** The file is read once for the whole command, which costs nothing.

**The test.** `a_key_from_a_pipe_resumes_a_backup_and_begins_it_again`.
