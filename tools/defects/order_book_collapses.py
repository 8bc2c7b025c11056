"""Buyers take the four cheapest lots of one order book, by a script that has no hash tags and finds its keys as it runs.
First there are 8 buyers, then 1,000, and then 8 again. A buyer who is refused waits as long as the packages do at most. There
is no fault. Most of the crowd may be refused, but the book must go on selling. Instead its rate falls to a small fraction.

The brief names this failure: "priority aborts can become a livelock where nothing commits". docs/reference/scripts.md says
that such a script "waits for the keys or fields that changed, in order of arrival".

Cause: each buyer made about 15 reads that could lead to no commit before it reserved the book
(core/redis/src/plan/scripts/snapshot.rs). The queue then refused it at once, so it soon came back. Those reads took all of the
processors, and the buyer at the head could not make its own in time.
The control has 8 buyers throughout."""

import order_book
from rig import judge

judge(lambda: order_book.check(crowd=1000))
