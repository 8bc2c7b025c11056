"""Peer links carry 8 Mbit/s, so a transaction of 7 MiB takes 7 seconds to reach a consumer's node. The consumer
asks for it again whenever it is refused, and must have it within a minute.

Every request asked for the whole record, and ended before that had come (core/coordinator/src/tasks/broadcast.rs).
The control has fast links."""

from feed_slow_queue import check
from rig import judge

judge(lambda: check(consumers=1, bits_per_second=8e6))
