# The default memory missed a limit on the container's parent

A node now also reads `hierarchical_memory_limit`, `memory.high`, and a hierarchy that `memory` shares.

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** Under a limit of 4 GiB on its task, a node's bound was 8 GiB.

**The cause.** It looked for the enclosing groups' directories, which a container under cgroup v1 does not have.

**The test.** `the_tightest_limit_of_any_enclosing_group_counts`, and `tools/defects/parents_memory_limit_unseen.py`. Both use made-up groups.
