"""Stock redis-py, with its default retries, sends one pipeline of 4,000 RPUSHes of 450 bytes (2 MB) on a link of
1 Mbit/s, to an HAProxy that ends TLS. The node is paused for three seconds. No list may get its element twice.

docs/reference/commands.md: after a standstill the node "does not close one that may be sending a single long pipeline,
since its client might repeat all of that". Instead it hangs up, and redis-py repeats the pipeline and reports success.

Cause: the balancer hands on one TLS record at a time, and redis-py's records are 6 KB of whole commands. Each
is a stop that earns 32 commands (core/connections/src/clients/backlog.rs), so any
pipeline whose commands exceed 190 bytes passes for many callers. The control leaves out the pause."""

from proxied_pipelines import push_once
from rig import judge

judge(lambda: push_once(4000, ["x" * 450]))
