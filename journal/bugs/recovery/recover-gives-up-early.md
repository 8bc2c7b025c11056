# A recovery gave up on groups that were about to serve

`tallyport recover`, run again just after its survivor had restarted, could report a failure although every group had been rebuilt and elected its leader.

**How it showed.** In disaster seed 580011238 the command was interrupted twice. The only survivor, which preferred availability, rebooted after it had been rebuilt, and later restarted. The third run was refused, and asked to be run again. Nothing was lost.

**The cause.** A source whose evidence has changed will not obey the instruction, so the command gave up at once if such a group reported no leader. But this source had obeyed already.
Its new leaders were only waiting for the read-timestamp bound of the last ones, and a leader is not reported until it serves.

**The fix.** Such a group gets [three seconds](../../../core/placement/src/quorum_recovery.rs) to report a leader.

**The test.** The scenario `a_recovery_that_is_run_again_waits_for_a_rebooted_source_that_was_already_rebuilt` fails without the fix. The seed is unchanged up to the refusal, and now passes.

**The wrong guesses.** None.

**The cost.** If the source really did reboot before it obeyed, the refusal comes up to three seconds later.
