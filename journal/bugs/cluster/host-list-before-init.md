# A list of hosts misled `status` and `init` before the cluster was formed

**Who found it.** An independent model's test of the deployment guide's list in `TALLYPORT_HOST`.

**How it showed.** Before `init`, `status` said that it could not reach the nodes, where with one host it says `NO CLUSTER`. `init` failed if the first host was down, although its help promises the first that answers.

**The cause.** A client of several hosts accepts only a member of a cluster. `init` avoided that by dropping all hosts but the first.

**The fix.** `init` stays with the first host that answers. `status` asks that one if no member has answered.

**The test.** `status_and_init_use_the_first_host_that_answers_although_it_is_in_no_cluster`.

**The first form of the fix** had two gaps, which another independent model's test showed. `init` stayed with a dead first host if the others started a second later, in `init_sticks_to_dead_first_host`, and it now waits ten seconds for one to answer. `status` said `NO CLUSTER` when all members were down and a newcomer answered, and it now says so only if every listed node answers. A third test used up those ten seconds with two silent hosts, in `init_gives_up_behind_silent_hosts`, so a last round now begins after them.

A fourth test found that those errors hid a wrong password, in `host_list_hides_reason`. They now give the reason.
