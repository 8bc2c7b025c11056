"""As order_book_collapses, with 6,000 buyers. The book must go on selling, but its rate falls to a small fraction.

Cause: a script takes no place in a queue until it has seen a key change. So many first tries take all of the processors, and
each read of the buyer at the head waits among them. The slower that buyer is, the further each first try gets.
The control has 8 buyers throughout."""

import order_book
from rig import judge

judge(lambda: order_book.check(crowd=6000))
