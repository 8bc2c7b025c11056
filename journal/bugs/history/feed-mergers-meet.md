# The feed stood still when two mergers met

Two mergers at one cursor took each other's answers, so the feed could stay there for good, and a merger now replaces any other that is at its cursor.

**Who found it.** Seed 1648 of the simulator. No release had the bug.

**How it showed.** A consumer got empty pages with the same cursor for a minute. For each, one shard was asked the same question, and answered with records.

**The cause.** A request finds its merger by its cursor, both when it asks and when the answers come. Two consumers' pages had ended at one cursor.
The merger that asked went to the end of the list, so the other got the answers, which did not continue its streams. That one then went to the end in its turn.

**The test** is `when_two_mergers_meet_the_one_that_has_asked_gets_the_answers`. The mutant is `one_merger_at_a_cursor`.
