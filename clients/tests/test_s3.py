"""A continuous backup to S3-compatible storage, which here is a Versity gateway."""

import signal
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path

from rig import BINARY, BUILT, Cluster, claim_ports, eventually, is_open

URL = "s3://backups/game/monday"


def tallyport(*arguments):
    return subprocess.run([BINARY, *arguments], capture_output=True, text=True)


def start_s3(cluster, monkeypatch):
    """Returns the server's process, and the directory in which it keeps its one bucket."""
    port, bucket = claim_ports(cluster), Path(cluster.dir, "s3", "backups")
    bucket.mkdir(parents=True)
    options = f"--port 127.0.0.1:{port} --access ann --secret sesame --quiet posix".split()
    server = cluster.start([f"{BUILT}/versitygw", *options, bucket.parent], stdout=subprocess.DEVNULL)
    eventually(lambda: is_open(port))
    monkeypatch.setenv("AWS_ENDPOINT", f"http://127.0.0.1:{port}")
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "ann")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "sesame")
    return server, bucket


def test_a_backup_in_a_bucket_is_resumed_checked_and_restored_to_a_moment(monkeypatch):
    with Cluster(nodes=1) as source, Cluster(nodes=1) as target:
        _, bucket = start_s3(source, monkeypatch)
        backup = ["backup", "--host", source.hosts[0], "--to", URL]
        restore = ["restore", "--host", target.hosts[0], "--from", URL]
        source.redis.set("wallet", 1)
        assert tallyport("history", "enable", "--host", source.hosts[0], "--retain", "1h").returncode == 0

        with monkeypatch.context() as stranger:
            stranger.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
            assert "SignatureDoesNotMatch" in tallyport(*backup).stderr
        assert f"to {URL}" in tallyport(*backup).stdout
        assert "not empty" in tallyport(*backup).stderr

        source.redis.incrby("wallet", 10)
        time.sleep(0.1)
        moment = datetime.now(timezone.utc).isoformat()
        time.sleep(0.1)
        source.redis.incrby("wallet", 100)
        follower = source.start([BINARY, *backup, "--follow"], stdout=subprocess.PIPE, text=True)
        assert any(line.startswith("backed up") for line in follower.stdout)
        follower.send_signal(signal.SIGTERM)
        assert follower.wait() == 0
        assert "is whole: 1 keys" in tallyport(*restore, "--check").stdout

        segment = next(bucket.glob("game/monday/changes-*"))
        whole = segment.read_bytes()
        segment.write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
        assert "nothing was restored" in tallyport(*restore).stderr
        segment.write_bytes(whole)
        assert tallyport(*restore, "--until", moment).returncode == 0
        assert target.redis.get("wallet") == "11"


def test_a_continuous_backup_waits_out_an_outage_of_its_bucket(monkeypatch):
    with Cluster(nodes=1) as source:
        server, _ = start_s3(source, monkeypatch)
        backup = [BINARY, "backup", "--host", source.hosts[0], "--to", URL, "--follow"]
        follower = source.start(backup, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert any(line.startswith("backed up") for line in follower.stdout)
        server.kill()
        server.wait()
        source.redis.set("wallet", 1)
        assert any("still trying" in line for line in follower.stdout)
        source.start(server.args, stdout=subprocess.DEVNULL)
        eventually(lambda: "is whole: 1 keys" in tallyport("restore", "--check", "--from", URL).stdout)
        follower.send_signal(signal.SIGTERM)
        assert follower.wait() == 0
