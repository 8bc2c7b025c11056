# A kill could leave purged log files on the disk for ever

Purged log files that lay before a gap in the numbers were never deleted after a kill, and a start now deletes them once the log has proved whole.

**How it showed.** A lone node was killed after its log had purged [a file that a crash had left empty](empty-log-file.md). The files before that one were still there a hundred files later.

**The cause.** A purge keeps its oldest files for reuse, under their old names. It deletes those that it has no use for, after a log has outgrown its budget, and any in the first format. That leaves a gap.
A clean stop renames the kept files, but a kill or a failed disk does not. At the next start raft-engine ignores the files before the gap, and never deletes them. Each such kill could cost most of the log's budget.

**The fix.** A start deletes the files before the last gap, after all checks have passed without them. If the log needs them, it is damaged, and they stay for `salvage`.

**The tests** are `files_before_a_gap_in_the_log_are_deleted_unless_it_needs_them` and the script `leaked_log_files`. The mutant is `log_before_gap`.

**Wrong guesses.** Twelve kills of a lone node under steady writes left no gap, since its log never outgrew what raft-engine keeps.

**The cost.** Each start lists the directory once more.
