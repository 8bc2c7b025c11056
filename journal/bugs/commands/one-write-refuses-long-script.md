# A busy key got a long script an ERR

Runs that another writer had wasted counted towards the limit on dependent commands, whose `ERR` told the caller not to try again.

**Who found it.** An independent model's check of a record of requests.

**How it showed.** A heavy script of 13 calls always got "ERR script waited for too many replies" while another client changed its first key twice a second.

**The cause.** The limit is on the time for which the runs of one try are paced, and a changed value throws a script back within its try.

**The fix.** The error is [now an `OVERLOADED`](stock-client-told-no-effect.md), and its words name both causes. The wasted runs still count, since they have used up the time of the command.

**The test.** `tools/defects/one_write_refuses_long_script.py`.

**Wrong guesses.** None.

**The cost.** None. Such a script can still be refused for as long as its key keeps changing.
