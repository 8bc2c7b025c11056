# The fault harness took a ballast too soon

The scenario `full-disk` could take a node's ballast in its first filling, and then demanded reads from shards whose logs had stopped.

**Who found it.** A run of `make test`.

**How it showed.** A read got `OVERLOADED` eight seconds after the disks had filled. The keys that stalled fit the five shards that had replicas on both node 0 and node 1.

**The cause.** Node 0 is filled twice by then, so it has no ballast by design. Node 1 noticed its full disk within milliseconds, and gave up its ballast while `Volume::fill` was still taking blocks. Its log shows that it could then not write the smallest table. A majority without one free block is outside the guarantee.

**The fix.** The harness holds the ballast open while it fills a volume, so those blocks are freed only afterwards. No limit, time or check has changed.

**The test.** With node 1 filled last, and a pause of 700 ms within its filling, the scenario failed in the same way, and passed once the ballast was held open. That pause is not in the repository.

**Wrong guess.** The planner had just called off moves of those five shards. But it had chosen them because they had two full disks.
