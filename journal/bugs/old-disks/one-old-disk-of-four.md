# One old disk in a power cut stops its shards

This bug is open, and is the cost of [heeding lost writes](../../decisions/lost-writes.md): from four nodes up, such shards wait for an operator.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/one_old_disk_of_four.py`, most shards were down after 25 seconds, though each had two current disks. `f4bd482c` serves.

**The cause.** Where there are bystanders, the old disk believes only current witnesses and is none itself. The other two have rebooted, so they wait for it.

**No fix has been tried.** The rule was kept, since without it two old disks serve wrong answers.

**The test** is the script, which is expected to fail.
