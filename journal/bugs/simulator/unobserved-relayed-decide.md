# The simulator missed a Decide that went by the grid

Seed 556 failed with "only a Decide commits". The fault was the simulator's, and it is fixed.

**Who found it.** The simulator's own test of its first seeds.

**The cause.** A node that had just restarted sent a Decide to a node whose address it lacked. Such a frame went straight to the links, so the history never learnt which call the attempt served. The attempt then committed, as it should.

**The fix.** The history notes those frames too. That changes nothing that a run does, and the same run of that seed then kept every promise.

**The test.** `the_first_seeds_keep_every_promise`, whenever one of its seeds takes that way.
