"""A bucket in memory, as tools/defects/bucket.py, that also serves ranges and can fail after it has stored an upload."""

import hashlib
import os
import threading
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit


def settings(port):
    return dict(
        AWS_ENDPOINT=f"http://127.0.0.1:{port}",
        AWS_ALLOW_HTTP="true",
        AWS_ACCESS_KEY_ID="ann",
        AWS_SECRET_ACCESS_KEY="sesame",
        AWS_REGION="us-east-1",
    )


class Bucket(ThreadingHTTPServer):
    """`fault(method, name)` may sleep, and may return a status, "drop", or "late" for an upload that is stored unanswered."""

    request_queue_size = 256

    def __init__(self, port, fault=lambda *_: None, like=None):
        super().__init__(("127.0.0.1", port), Handler)
        self.fault, self.env = fault, settings(port)
        self.objects, self.lock, self.rewritten = (
            (like.objects, like.lock, like.rewritten) if like else ({}, threading.Lock(), [])
        )
        if not like:
            os.environ.update(self.env)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A client may hang up."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_PUT(self):
        length, path = int(self.headers["Content-Length"]), unquote(self.path)
        contents, objects = self.rfile.read(length), self.server.objects
        fault = self.server.fault("PUT", path) if len(contents) == length else "drop"
        if fault and fault != "late":
            return self.refuse(fault)
        new = f'"{hashlib.md5(contents).hexdigest()}"'
        with self.server.lock:
            tag = objects.get(path, (None, None))[1]
            holds = self.headers.get("If-Match", tag) == tag and not (tag and "If-None-Match" in self.headers)
            if holds:
                if tag not in (None, new) and not path.endswith("manifest.json"):
                    self.server.rewritten.append(path)
                objects[path] = (contents, new)
        self.refuse("drop") if fault else self.answer(200 if holds else 412, tag=new)

    def do_GET(self):
        url = urlsplit(self.path)
        path = unquote(url.path)
        if fault := self.server.fault("GET", path):
            return self.refuse(fault)
        if not url.query:
            if not (found := self.server.objects.get(path)):
                return self.answer(404)
            if wanted := self.headers.get("Range"):
                first, last = map(int, wanted.split("=")[1].split("-"))
                part = found[0][first : last + 1]
                return (
                    self.answer(206, part, found[1], f"bytes {first}-{first + len(part) - 1}/{len(found[0])}")
                    if part
                    else self.answer(416)
                )
            return self.answer(200, *found)
        prefix = parse_qs(url.query).get("prefix", [""])[0]
        rows = [
            f"<Contents><Key>{key}</Key><Size>{len(it[0])}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for name, it in sorted(dict(self.server.objects).items())
            if (key := name.split("/", 2)[2]).startswith(prefix)
        ]
        self.answer(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())

    def refuse(self, fault):
        if isinstance(fault, int):
            return self.answer(fault)
        self.close_connection = True

    def answer(self, status, body=b"", tag='"0"', part=None):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", tag)
        self.send_header("Last-Modified", formatdate(usegmt=True))
        if part:
            self.send_header("Content-Range", part)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
