"""An operator mistypes the bucket's name in `restore --check`. The error must blame the bucket, and not say that the
backup has lost its manifest. In the control the bucket exists and is empty, and the error must name the manifest.

Cause: every 404 was taken for a missing object."""

from __future__ import annotations

import subprocess

from bucket import Bucket
from rig import BINARY, CONTROL, judge, require


def check() -> None:
    code = "NoSuchKey" if CONTROL else "NoSuchBucket"
    Bucket(lambda *_: (404, f"<Error><Code>{code}</Code></Error>".encode()))
    line = [BINARY, "restore", "--check", "--from", "s3://bakcups/monday"]
    said = subprocess.run(line, capture_output=True, text=True, check=False).stderr
    require(("no manifest.json" if CONTROL else "the bucket does not exist") in said, f"it said {said!r:.200}")


judge(check)
