"""As copies_beside_full_caches.py, but every TXN has an ID of its own, so each that commits stores a reply of 60 KB.
The node must stay within its --memory (P41; journal/bugs/memory/flood-of-large-receipts.md). The control's value has 10 bytes."""

from copies_beside_full_caches import check
from rig import judge

judge(lambda: check(are_copies=False))
