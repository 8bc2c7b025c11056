# A flipped bit in a log file's header aborted every start

Eight bytes of a log file's header have no checksum, and one flipped bit there made the node abort or use gigabytes at every start, but now counts as damage.

**How it showed.** A node was started on 450 randomly damaged copies of its directory. On two it grew to about 10 GiB, with `--memory 256MiB`. A higher bit makes it abort at once, so it never asked to be replaced.
A file in `log/` whose name has a character across its 16th and 17th bytes, such as `notes-for-a-café.txt`, also aborted every start.

**The cause.** raft-engine's header ends with an alignment, which is always 0 here. At the zeros that end the newest file, it reads up to the next multiple of that number, into one buffer.
It also cuts 16 bytes off every name, wherever that falls.

**The fix.** The check that runs before raft-engine calls a file with any other alignment damaged, so the node is refilled, or can be salvaged. Such a stray name is refused with advice, as one that is not text already was.

**The tests** are `an_alignment_in_the_header_of_a_log_file_is_damage`, `so_is_one_with_a_character_across_the_end_of_a_files_number` and the script `flipped_log_header`. The mutants are `log_alignment` and `log_stray_name`.

**A wrong guess.** The first bad copy also had a file with a huge number, which was blamed and is harmless. `no_flipped_bit_in_the_log_goes_unnoticed` missed the bug because its log was closed, and so had no zeros at its end.

**The cost.** Each start reads 69 more bytes of each log file. A flip there that happened to be harmless now costs a refill.
