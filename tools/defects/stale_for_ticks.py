"""As in stale_for_hours.py, but the server sends a hundred small writes at once, ten times a second. Forty seconds after
a pause of three, writes must be served.

The node sees just what it sees of resent_short_lines.py behind a proxy that holds the replies, so it did not hang up
until the client had taken 64 MiB (core/connections/src/clients/backlog.rs). The control sends ten at once."""

from rig import CONTROL, encode, judge
from standstills import serve_again

judge(lambda: serve_again(encode(("SET", "position", "12,34")) * (10 if CONTROL else 100), interval=0.1))
