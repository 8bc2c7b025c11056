# A listing said that the clock was 57 years behind

`tallyport recover` took a survivor's unset logical clock for the cluster's, and now says that the node has yet to learn it.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** It said so on a sole survivor that had been restarted after `salvage`.

**The cause,** as read from the code. A node that has heard no other clock since it started counts from zero.

**The fix** changes only the listing's words. Its JSON still has the raw difference.

**The test.** `a_clock_that_counts_from_zero_is_not_said_to_be_decades_behind`.
