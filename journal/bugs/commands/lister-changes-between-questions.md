# Keys were listed twice as the lowest address changed

A cluster-mode client with two masters got each key twice if the duty to list passed from one to the other between its questions.

**Who found it.** It is a known limit of the [design](../../decisions/listing-in-cluster-mode.md).

**How it shows.** The node with the lowest address answers `KEYS`, and is removed from the map. The next then answers too.

**The cause.** The second node sees just what it would if a program asked it alone.

**The fix.** No node has that duty any more. Only a client named `all-keys` is answered, or any client of a cluster of one node. If the last but one leaves between two questions, that one has refused.

**The test.** `keys_are_listed_once_though_the_lowest_address_leaves_between_two_questions`.

**The cost.** A program that asked the lowest address must take the name, or ask an ordinary port.
