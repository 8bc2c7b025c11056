"""Reads the variables from which the `tallyport` command takes its hosts and credentials."""

import os
from pathlib import Path
from typing import Any


def hosts() -> list[str]:
    """The addresses in TALLYPORT_HOST, or else that of `tallyport dev`."""
    return [host.strip() for host in os.environ.get("TALLYPORT_HOST", "127.0.0.1:6379").split(",")]


def credentials() -> dict[str, Any]:
    """The options of `Client` for TLS and a login. There are none if no variable is set."""
    options: dict[str, Any] = {}
    password = os.environ.get("TALLYPORT_PASSWORD")
    if file := os.environ.get("TALLYPORT_PASSWORD_FILE"):
        # Some editors begin a file with a byte-order mark.
        password = Path(file).read_text(encoding="utf-8-sig").partition("\n")[0]
    if password is not None:
        options |= {"username": os.environ.get("TALLYPORT_USER", "admin"), "password": password}

    authority, certificate, key = (os.environ.get(f"TALLYPORT_TLS_{name}") for name in ("CA", "CERT", "KEY"))
    if (certificate or key) and not (authority and certificate and key):
        raise ValueError("a client certificate needs TALLYPORT_TLS_CA, TALLYPORT_TLS_CERT and TALLYPORT_TLS_KEY")
    if authority:
        options |= {"ssl": True, "ssl_ca_certs": authority, "ssl_check_hostname": True}
        options |= {"ssl_certfile": certificate, "ssl_keyfile": key}
    return options
