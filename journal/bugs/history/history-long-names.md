# A long name made a page of history too large for a reply

Pages were bounded by the size of their records, and are now bounded by the length of their lines too.

**How it showed.** In `tools/defects/history_long_names.py`, a hash with a name of 4,000 bytes is written 500 fields at a time. The node closed the connection that asked for its history, although each line would have fitted.

**The cause.** A record names its key once, but a line names it for every field. So a megabyte of records made hundreds of megabytes of text.

**The fix.** A [scan](../../../core/shard/src/history/scan.rs) counts each record as at least half of its length as text. A backup makes no text, and counts as before.

**The test.** `a_page_is_short_although_its_lines_repeat_a_long_name_for_each_field`.

**What it cost.** A shard decodes each record of a page twice, which was not measured. Pages of transactions with many tiny fields are shorter.
