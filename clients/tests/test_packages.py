"""What `make dist` makes, installed outside the checkout."""

import gzip
import os
import re
import ssl
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
import redis

from rig import BINARY, claim_ports, eventually

REPO = Path(__file__).resolve().parents[2]
VERSION = re.search(r'^version = "(.*)"', (REPO / "Cargo.toml").read_text(), re.MULTILINE)[1]
TRADE = "TXN order-17 SET wallet:{ann} 100 ADD wallet:{ann} -30 ADD wallet:{bob} 30 GET wallet:{ann}".split()


def output(*command, **options):
    return subprocess.check_output(command, text=True, **options)


def trade(port, **options):
    def attempt():
        try:
            with redis.Redis("127.0.0.1", port, decode_responses=True, **options) as client:
                return client.execute_command(*TRADE)
        except redis.ResponseError as error:
            assert re.match("UNAVAILABLE|OVERLOADED|UNKNOWN", str(error))

    assert eventually(attempt) == ["committed", ["70"]]


def start(stack, *command, **options):
    process = stack.enter_context(subprocess.Popen(command, text=True, **options))
    stack.callback(process.terminate)
    return process


@pytest.fixture(scope="module")
def dist(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    output(REPO / "scripts/dist", BINARY, folder)
    assert output("sha256sum", "--check", "SHA256SUMS", cwd=folder).count("OK") == 2
    return folder


def test_the_version_names_the_release_and_a_commit():
    commit = re.fullmatch(rf"tallyport {VERSION} \((.*)\)\n", output(BINARY, "--version"))[1]
    if (REPO / ".git").exists():
        assert output("git", "--git-dir", REPO / ".git", "cat-file", "-t", commit) == "commit\n"


def test_the_tarball_makes_a_trade_and_has_a_page_for_every_command(dist, tmp_path):
    (tarball,) = dist.glob(f"tallyport-{VERSION}-linux-*.tar.gz")
    output("tar", "-xf", tarball, "-C", tmp_path, "--strip-components=1")
    binary = tmp_path / "bin/tallyport"
    commands = set(re.findall(r"^  ([a-z][a-z-]*) ", output(binary, "--help"), re.MULTILINE)) - {"help"}
    pages = {name: gzip.decompress((tmp_path / f"share/man/man1/tallyport-{name}.1.gz").read_bytes()) for name in commands}
    assert rb"dead\-after" in pages["node"]
    complete = "COMP_WORDS=(tallyport deco) COMP_CWORD=1; _tallyport tallyport deco tallyport; echo $COMPREPLY"
    assert output("bash", "-c", f". share/bash-completion/completions/tallyport; {complete}", cwd=tmp_path) == "decommission\n"
    with ExitStack() as stack:
        port = claim_ports(stack)
        dev = start(stack, binary, *f"dev --port {port} --threads 2 --memory 256MiB".split(), cwd=tmp_path, stdout=subprocess.PIPE)
        assert any(line.startswith("ready") for line in dev.stdout)
        trade(port)


@pytest.mark.parametrize("is_earlier_unit", [False, True])
def test_the_packaged_node_serves_stored_data_under_its_units_filter(dist, tmp_path, is_earlier_unit):
    output("dpkg-deb", "--extract", *dist.glob("*.deb"), tmp_path)
    binary, unit = tmp_path / "usr/bin/tallyport", tmp_path / "lib/systemd/system/tallyport.service"
    if is_earlier_unit:
        unit.write_text("SystemCallFilter=@system-service\n")
    wallets = {f"wallet:{number}": str(number) * 50 for number in range(5000)}
    with ExitStack() as stack:
        port = claim_ports(stack)
        flags = f"--dir data --run-dir {stack.enter_context(TemporaryDirectory(dir='/dev/shm'))} --threads 2 --memory 256MiB"
        flags += f" --listen 127.0.0.1:{port} --peer-listen 127.0.0.1:{port + 1}"
        command = sys.executable, "-B", REPO / "tools/defects/unit_filter.py", unit, binary, "node", *flags.split()
        host, client = ("--host", f"127.0.0.1:{port}"), redis.Redis("127.0.0.1", port, decode_responses=True)

        def ask(request):
            assert node.poll() is None, f"the node ended with status {node.returncode}"
            with suppress(redis.RedisError):
                return request()

        node = start(stack, *command, cwd=tmp_path)
        output(binary, "init", "--nodes", "1", "--shards", "4", *host)
        eventually(lambda: ask(lambda: client.mset(wallets)))
        node.terminate()
        assert node.wait() == 0

        node = start(stack, *command, cwd=tmp_path)
        for key in list(wallets)[::10]:
            assert eventually(lambda key=key: ask(lambda: client.get(key))) == wallets[key]
        trade(port)
        output(binary, "backup", "--to", tmp_path / "backup", *host)
        node.terminate()
        assert node.wait() == 0


def test_lintian_passes_the_debian_package(dist):
    subprocess.run(["lintian", "--fail-on", "error,warning", *dist.glob("*.deb")], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="NOT RUN: dpkg and mounts need root")
def test_the_debian_package_installs_makes_a_trade_and_leaves_the_data_when_purged(dist, tmp_path):
    (package,) = dist.glob(f"tallyport_{VERSION}_*.deb")
    with ExitStack() as stack:
        # A view of this machine in which every change is thrown away, and which no systemd manages.
        mounts = """
            mount -t tmpfs tmpfs /run
            for dir in etc usr var; do
                mkdir /run/$dir.upper /run/$dir.work
                mount -t overlay overlay -o lowerdir=/$dir,upperdir=/run/$dir.upper,workdir=/run/$dir.work /$dir
            done
            echo mounted; exec cat"""
        view = start(stack, "unshare", "--mount", "sh", "-ec", mounts, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if view.stdout.readline() != "mounted\n":
            pytest.skip("NOT RUN: this machine cannot mount overlays")
        enter = "nsenter", "--mount", f"--target={view.pid}", "sh", "-ec"
        port = claim_ports(stack)
        output(*enter, f"""
            dpkg --path-include "/*" --install {package}
            cd {tmp_path}
            /usr/bin/tallyport certs
            printf 'listen = "127.0.0.1:{port}"\\npeer-listen = "127.0.0.1:{port + 1}"\\nthreads = 2\\n' > /etc/tallyport/node.toml
            install -d -o tallyport -m 700 /var/lib/tallyport /run/tallyport
            umask 077; cp -r certs/nodes/localhost /etc/tallyport/certs""")
        assert output(*enter, "dpkg --verify tallyport") == ""

        unit = output(*enter, "cat /lib/systemd/system/tallyport.service")
        command = re.search(r"^ExecStart=(.*)", unit, re.MULTILINE)[1].replace("%S", "/var/lib").replace("%t", "/run")
        user = re.search(r"^User=(.*)", unit, re.MULTILINE)[1]
        as_root = dict(re.findall(r"^(Exec\w+)=-?\+(.*)", unit.replace("$$", "$"), re.MULTILINE))
        output(*enter, as_root["ExecStartPre"])
        node = start(stack, *enter, f"exec setpriv --reuid {user} --regid {user} --clear-groups {command}")
        authority, password = tmp_path / "certs/ca.crt", tmp_path / "certs/admin.password"
        output(*enter, f"/usr/bin/tallyport init --nodes 1 --shards 4 --host 127.0.0.1:{port} --tls-ca {authority} --password-file {password}")
        trade(port, ssl=True, ssl_ca_certs=authority, username="admin", password=password.read_text().strip())

        output(*enter, f"""
            cd {tmp_path}
            /usr/bin/tallyport certs
            umask 077; cp --remove-destination certs/nodes/localhost/* /etc/tallyport/certs
            {as_root["ExecReload"]}""")
        renewed = (tmp_path / "certs/nodes/localhost/node.crt").read_text()
        eventually(lambda: ssl.get_server_certificate(("127.0.0.1", port)) == renewed)
        node.terminate()
        assert node.wait() == 0

        output(*enter, f"dpkg --install {package}; dpkg --purge tallyport; test ! -e /usr/bin/tallyport; test -s /var/lib/tallyport/IDENTITY")
