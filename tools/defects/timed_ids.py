"""Transaction IDs of the kind that the packages make, which a retention period applies to."""

import os
import time
import uuid


def fresh_id():
    millis = int(time.time() * 1000)
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | 2 << 62 | int.from_bytes(os.urandom(7), "big")))
