# A pipeline that falls behind is refused near a SIGTERM

This bug is open: on a starved machine, a pipeline of writes to hot keys can get `OVERLOADED` while another node stops, which the audit counts against P65.

**Who found it.** The audit of the promises, in the work on [deadlocked trades](deadlocked-trades.md#what-is-left).

**How it shows.** It broke three of four runs that shared four cores with a second cluster.

**The cause.** An ordered connection that is offered more than it is served has its commands refused, with or without a SIGTERM.

**Why it is open.** With three clusters on those cores, trades were refused under every variant that was tried.

**The test.** There is none, since the outcome depends on how starved the machine is.
