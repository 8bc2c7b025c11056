"""Four callers share a connection. Each sends a pipeline of a thousand small writes, waits for all their replies, and
sends the next. Their node is paused for three seconds, and is then healthy. Within ten seconds their new writes must
be taken again, since "callers that wait for theirs can write again at once" (docs/reference/commands.md).
A node makes such callers fall quiet by withholding their replies, but did so only up to 64 KiB, which is 450 refusals
(core/connections/src/clients/backlog.rs). Beyond that it keeps back one byte, which stops only one of them.
The control leaves out the pause."""

from rig import judge
from standstills import serve_callers_again

judge(lambda: serve_callers_again(idle=0))
