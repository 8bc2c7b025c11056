"""An encrypted backup is restored into a node whose AWS_ENDPOINT names another server, which has a bucket of the same name
with some other backup under the same prefix (staging beside production, say). That node cannot use this backup, so it must
not be sent its key. With DEFECTS_CONTROL=1 the other server's bucket is empty.

Promise: docs/operate/backup.md: nodes that use the bucket are sent the key, and "No other node is sent it".

Cause: for a restore, the witness is only the name `manifest.json` (shell/cli/src/backup/errands.rs, Errands::offer), and
`Store::has` reads one byte of it. Any backup has that file."""

import base64
import os
import re
import socket
from contextlib import suppress

from far_links import spawn
from ranged_bucket import Bucket, settings
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require


class Proxied(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--advertise": f"127.0.0.1:{PORT + 35}", "--allow-backups": "s3://backups"}

    def options(self, node):
        return {"env": {**os.environ, **settings(PORT + 41)}}


def carry(source, sink, record):
    with suppress(OSError):
        while data := source.recv(65536):
            record += data
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def proxy(listener, records):
    while True:
        caller = listener.accept()[0]
        with suppress(OSError):
            callee = socket.create_connection(("127.0.0.1", PORT + 20))
            records.append(bytearray())
            spawn(carry, caller, callee, records[-1])
            spawn(carry, callee, caller, bytearray())


def check():
    other = Bucket(PORT + 41)
    if not CONTROL:
        other.objects["/backups/week/manifest.json"] = (b'{"some": "other backup"}', '"1"')
    Bucket(PORT + 40)
    spawn(proxy, socket.create_server(("127.0.0.1", PORT + 35)), records := [])
    with Cluster(1, 2, 256) as source, Proxied(1, 2, 256, PORT + 20) as new:
        (key := source.root / "key").write_text("a key that is long enough for anybody")
        source.client().insist("SET", "wallet", 5)
        for done in (
            source.command("backup", "--to", "s3://backups/week", "--key-file", key),
            new.command("restore", "--from", "s3://backups/week", "--key-file", key, via=15),
        ):
            if done.returncode:
                raise SetUpFailed(done.stdout)
        require(new.client().insist("GET", "wallet") == b"5", "the restore is wrong")
        words = re.findall(rb"(?:[A-Za-z0-9+/]{4}){16,}", b"\n".join(map(bytes, records)))
        require(
            not any(b"AGE-SECRET-KEY-" in base64.b64decode(it) for it in words),
            "the key was sent to a node that finds another bucket",
        )


judge(check)
