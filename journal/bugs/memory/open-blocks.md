# Open blocks of short words took a node beyond its memory

A block was charged for the bytes of its words and for its steps, and is now charged for the places of its words and the formats of its replies too.

**How it showed.** In `tools/defects/open_blocks.py`, 3,000 connections each leave a block open that has a hundred `SUNIONSTORE`s of a hundred empty keys. That took a node of 256 MiB to 376 MiB.

**The cause.** A command that is compiled only at `EXEC` has no steps yet. It keeps 16 bytes for the place of each word, and an empty word of an inline command counted for nothing. Nor did the entry and the reply's format that each command keeps.

**The fix.** A block counts all three, and the formats stay counted [until its reply](waiting-blocks.md).

**The test.** `a_block_is_charged_for_what_it_keeps_of_short_commands_and_short_words`.

**Wrong guesses.** Blocks of short commands alone were suspected first. They held several times their charge, but stayed within the bound.

**The cost.** A block of some hundreds of commands counts as large a little sooner, and then runs with nothing else in flight on its connection.
