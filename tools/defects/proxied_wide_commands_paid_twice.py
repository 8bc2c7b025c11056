"""As proxied_pipeline_paid_twice, but stock redis-py's pipeline has 320 RPUSHes of two elements of 3,200 bytes each.
The node is paused for three seconds. No list may get its elements twice.

P26, and docs/reference/commands.md: after a standstill the node "does not close one that may be sending a single long
pipeline". Instead it hangs up, and redis-py repeats the pipeline and reports success.

Cause: a command of over 6,000 bytes with no such argument is one buffer of redis-py, so one TLS record, and one stop.
`commands_since_stop <= 1` (core/connections/src/clients/backlog.rs) gives it full credit. The control leaves out the pause."""

from proxied_pipelines import push_once
from rig import judge

judge(lambda: push_once(320, ["x" * 3200, "y" * 3200]))
