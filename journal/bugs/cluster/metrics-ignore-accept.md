# `/metrics` ignored `Accept`

The page was in OpenMetrics whatever a scraper asked for, so a parser of Prometheus's older format found 26 counters without a type.

**Who found it.** An independent model's comparison of the code with the interfaces that it uses.

**The fix.** A request that names `text/plain` and not OpenMetrics gets the older format, from the same library. One that names neither still gets OpenMetrics, as the manual has always said, although Prometheus's own libraries would give it the older format.

**The test.** `test_a_scraper_that_accepts_only_the_older_format_finds_a_type_for_every_metric`.
