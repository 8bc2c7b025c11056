# Extra work for a long reply broke the bounds on scripts

After `0d7ad111`, a script that had read a long reply could exceed `--memory`, use up its ID wrongly, or shut other scripts out.

**Who found it.** An independent model's test of the changes to scripts.

**How it showed, and the causes.** That commit gave such a script up to 41 times the work, at its leader only.

| script in `tools/defects` | what happened | cause |
|---|---|---|
| `long_reply_lifts_memory` | One `EVAL` took a node of 256 MiB to 1 GB. | The limit on work is also the only bound on buffers outside the interpreter. |
| `long_reply_deposes_leaders` | The same script held its thread for over a second, and shards held elections. | Those buffers are copied with no interrupt in between. |
| `slow_bulk_run_uses_id` | A run that was only too slow left "too much work" as its ID's outcome. | It went on to its session, which had only the usual work. |
| `late_denial_uses_id` | A forbidden call did the same, and left no line in the audit log. | The session ran out of work before it reached the call. |
| `failed_script_shuts_out_others` | After one failed script, sweeps of other keys got `OVERLOADED` for 20 s. | They waited out the pause for wasted work, though they would have fitted in their sessions. |

Another script wrote one key for each of 20,000 jobs, and got `OVERLOADED` every time. It seemed to wait out the pause that its own run on cold keys had set. It is not kept, since it now shows only the jam below.

**The fix.** The extra work is gone, with its pauses, its time and its memory.

**What it costs.** [A script that must clear a large backlog jams](../client-packages/limiter-jams-after-lull.md), as it did in the last release.

**The tests** are the five scripts. The long replies of the two about IDs are now rightly too much work, so each judges a long reply only if the same work is served when it is quick or allowed, and always judges a short one.
