# Keys are listed twice as the lowest address changes

This bug is open: a cluster-mode client with two masters gets each key twice if the duty to list passes from one to the other between its questions.

**Who found it.** It is a known limit of the [design](../../decisions/listing-in-cluster-mode.md#what-a-node-still-cannot-see).

**How it shows.** The node with the lowest address answers `KEYS`, and is removed from the map. The next then answers too.

**The cause.** The second node sees just what it would if a program asked it alone.

**Why it is open.** Only refusing every listing on that port would end it, and the interface says that the port serves the same commands.

**The test.** `keys_are_listed_once_though_the_lowest_address_leaves_between_two_questions` is expected to fail.
