# One busy collection took a base or an export far past its memory

**Who found it.** An independent model's test of backups.

**How it showed.** A client adds 1,000 members to a set and removes them, again and again. In `tools/defects/base_of_busy_key_bursts_node.py` a node of 256 MiB took 590 to make a base. In `export_of_busy_key_passes_buffer.py` an export took 460 MiB with `--buffer 64MiB`.

**The cause.** The sorter counted about 10 encoded bytes for each change, and then decoded all of one key's at once, at over 100 each.

**The fix.** It counts the changes of fields in 509 groups of keys, and is full once its records and the greatest group's decoded size reach its memory. A standby's job decoded every key before it sent any, and now takes a few thousand at a time.

**The cost.** A busy collection makes more layers, each of them small. Evenly spread changes fit as before, within a few percent.

**The test.** `a_busy_key_fits_in_the_memory_once_it_is_decoded`.
