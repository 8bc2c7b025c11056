# Refused orders took a node far beyond its memory

`ARCHIVE` now checks rights first, and stops decoding an order that has too many parts.

**How it showed.** In `tools/defects/archive_memory.py`, a user with no rights took a node of 256 MiB to 511 MiB with orders that were all refused.

**The cause.** An order was decoded before rights were checked, and an empty entry grows from 4 bytes to over 100.

**The fix.** Only an admin's order is decoded. On an open node everybody is one, so decoding also fails after 1 MiB of numbers, tags and lengths, which is more than a restore ever sends.
A coordinator counts a decoded order among its large requests, and answers `OVERLOADED` when they have no room.

**The tests.** `an_order_is_not_decoded_for_anyone_but_an_admin` and `an_order_that_would_grow_too_large_in_memory_is_refused`.

**Wrong guesses.** A limit on the entries of a `Fill` would leave every other list in an order unbounded.

**The cost.** A coordinator measures each order once more.
