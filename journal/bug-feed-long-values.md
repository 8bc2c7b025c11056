# A line of long new values stops the feed

This bug is open: on nodes with less than about 512 MiB, one legal block can make a line that no consumer gets past.

**How it shows.** With `--memory 256MiB`, a block that writes 29 strings of 1 MiB makes a line of 39 MiB, and each node closes the connection that asks for it. `tools/defects/feed_long_values.py` is its test, and is expected to fail.

**The cause.** A line is one reply, and has the whole of each new value. [Old values can be left out](bug-feed-long-line.md), but new ones are needed to reproduce the data.

**What can be done.** No fix has been tried. It needs either a reply that is streamed, or a limit on writes that follows from the smallest node's memory.
