# An old copy put over the directory aborted the node at every start

raft-engine panicked at a gap between two log files, so the files are now checked to follow on from each other first, and a gap is reported as damage.

**How it showed.** `tools/defects/restored_over.py` copies a stopped node's directory, lets the node write 10 MB, and puts the copy back with `cp -a`. The node then aborted at every start, with "memtable has a hole".

**The cause.** The copy's newest log file replaced a longer one of that name, and the later files stayed. Every write passed its checksum. Our own checks ran after raft-engine had replayed the files, and it panics at a gap in a group's entries.

**The fix.** Before raft-engine sees them, [one pass](../../../shell/storage/src/log/continuity.rs) over the files checks that no write's number is skipped and that no group's entries have a gap. The node then heals as after any other damage.
The numbers catch a worse case that was found on the way. If the missing write had only *replaced* entries, there was no gap, and the log opened with the entries that had been overwritten.
A file in `log/` whose name is not UTF-8 also made raft-engine panic, and the node now says which file to move.

**The tests.** In [`damage.rs`](../../../shell/storage/tests/disk/damage.rs): `an_old_copy_that_is_put_over_the_files_is_damage`, `so_is_the_loss_of_a_whole_write_that_leaves_no_gap_in_the_entries`,
`no_mixture_of_two_copies_of_a_directory_causes_a_panic` and `a_stray_file_whose_name_is_not_text_is_named_in_the_refusal`.

**Wrong guesses.** The panic cannot be caught, since the server aborts on any panic. The first check let each number either repeat or rise by one, because the write at each start repeats the last.
That write then hid the loss of the one before it, so only a write with a job may raise the number.

**What it cost.** A start reads the log's files once more. No format changed.
