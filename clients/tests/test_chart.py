"""The Helm chart. Its pods are run as processes, each with the chart's own command line."""

import itertools
import json
import os
import re
import ssl
import subprocess
import tempfile
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
import yaml

from rig import BINARY, BUILT, PATIENCE, claim_ports, eventually
from tallyport import Client

CHART = Path(__file__).resolve().parents[2] / "deploy/helm/tallyport"
SECURE = "image=tallyport,certs.nodeSecret=db-node,certs.adminSecret=db-admin"
DOMAIN = "db-nodes.games.svc"
UNSHARE = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]


def helm(*words, values, kubernetes="1.35.0"):
    command = [f"{BUILT}/helm", *words, CHART, "--namespace", "games", "--kube-version", kubernetes, "--set", values]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def render(values):
    result = helm("template", "db", values=values)
    assert result.returncode == 0, result.stderr
    return {(it["kind"], it["metadata"]["name"]): it["spec"] for it in yaml.safe_load_all(result.stdout) if it}


@pytest.mark.parametrize("values", [SECURE, "image=tallyport,insecure=true,zones=false,hostMounts=false,nodes=9,init.shards=48"])
def test_the_chart_passes_its_linter(values):
    result = helm("lint", "--strict", values=values)
    assert result.returncode == 0, result.stdout
    assert len(render(values)) == 5


def test_the_chart_has_the_version_of_the_binary():
    version = subprocess.check_output([BINARY, "--version"], text=True).split()[1]
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == version


@pytest.mark.parametrize(
    ("values", "kubernetes", "complaint"),
    [
        ("image=tallyport", "1.35.0", "set certs."),
        ("insecure=true", "1.35.0", "set image"),
        (f"{SECURE},insecure=true", "1.35.0", "not both"),
        (f"{SECURE},replicas=5", "1.35.0", "replicas"),
        (f"{SECURE},settings.zone=a", "1.35.0", "remove settings.zone"),
        (SECURE, "1.34.0", "set zones=false"),
    ],
)
def test_the_chart_refuses_values_that_would_not_work(values, kubernetes, complaint):
    result = helm("template", "db", values=values, kubernetes=kubernetes)
    assert result.returncode != 0 and complaint in result.stderr


def test_adding_nodes_changes_no_pod():
    few, many = (render(f"{SECURE},nodes={count}")["StatefulSet", "db"] for count in (3, 12))
    assert many["replicas"] == 12 and few["template"] == many["template"]


class Pods(ExitStack):
    """Each start of a pod is on a new machine: it has another IP address and machine ID, and an empty /dev/shm."""

    def __init__(self, folder, nodes=3, replicas=3):
        if not os.path.exists("/etc/machine-id") or subprocess.run([*UNSHARE, "true"], check=False).returncode:
            pytest.skip("NOT RUN: it needs /etc/machine-id, and mounts of its own")
        super().__init__()
        self.zones = {f"db-{number}": f"rack{number % 3}" for number in range(nodes)}
        self.folder, self.addresses, self.processes, self.starts = folder, {}, {}, itertools.count(1)
        first = claim_ports(self)
        self.ports = {port: first + index for index, port in enumerate((6379, 6380, 7379, 8379))}
        self.memory = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        chart = render(f"{SECURE},nodes={nodes},init.replicas={replicas},init.shards=12,settings.threads=2,settings.memory=256MiB,settings.require-ids=true")
        (self.node,), (self.job,) = (chart[it]["template"]["spec"]["containers"] for it in (("StatefulSet", "db"), ("Job", "db-init")))
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        subprocess.run([BINARY, "certs", "--node", f"db.games.svc,*.{DOMAIN}"], cwd=folder, check=True)

    def run(self, container, words, places, fields, **options):
        def local(text):
            for theirs, ours in places.items():
                text = text.replace(theirs, ours)
            return re.sub(r"(?<=:)\d{4}\b", lambda port: str(self.ports[int(port[0])]), text)

        env = {"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
        for it in container["env"]:
            env[it["name"]] = local(it["value"]) if "value" in it else fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
        words = [re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], local(word)) for word in words]
        mounts = 'echo $$ >id.$$; mount --bind id.$$ /etc/machine-id; mount --bind hosts /etc/hosts; mount --bind nsswitch.conf /etc/nsswitch.conf; exec "$@"'
        process = self.enter_context(subprocess.Popen([*UNSHARE, "sh", "-ec", mounts, "sh", *words], cwd=self.folder, env=env, **options))
        self.callback(process.kill)
        return process

    def start(self, pod):
        machine = next(self.starts)
        self.addresses[pod] = f"127.0.1.{machine}"
        (self.folder / "hosts").write_text("".join(f"{address} {name}.{DOMAIN}\n" for name, address in self.addresses.items()))
        places = {"0.0.0.0": self.addresses[pod], "/data": pod, "/dev/shm": f"{self.memory}/{machine}", "/certs": "certs/nodes/db.games.svc"}
        fields = {"metadata.name": pod, "metadata.labels['topology.kubernetes.io/zone']": self.zones[pod]}
        self.processes[pod] = self.run(self.node, ["tallyport", *self.node["args"]], places, fields)

    def as_admin(self, words):
        process = self.run(self.job, words, {"/certs": "certs"}, {}, stdout=subprocess.PIPE, text=True)
        output, _ = process.communicate()
        assert process.returncode == 0
        return output

    def passes(self, pod, probe):
        get = self.node[probe]["httpGet"]
        (port,) = (self.ports[it["containerPort"]] for it in self.node["ports"] if it["name"] == get["port"])
        tls = ssl.create_default_context(cafile=self.folder / "certs/ca.crt")
        tls.check_hostname = False
        with suppress(OSError), urllib.request.urlopen(f"{get['scheme']}://{self.addresses[pod]}:{port}{get['path']}", context=tls):
            return True

    def await_ready(self):
        eventually(lambda: all(self.passes(pod, probe) for pod in self.processes for probe in ("livenessProbe", "readinessProbe")))

    def form(self):
        for pod in self.zones:
            self.start(pod)
        eventually(lambda: all(self.passes(pod, "startupProbe") for pod in self.zones))
        assert not self.passes("db-0", "readinessProbe")
        assert self.as_admin(self.job["command"]).startswith(f"formed a cluster of {len(self.zones)} nodes")
        self.await_ready()

    @contextmanager
    def trading(self):
        """Yields a function that waits for further trades. On leaving, it checks every wallet."""
        stop, made = threading.Event(), [0] * 4
        login = {"username": "admin", "password": (self.folder / "certs/admin.password").read_text().strip()}
        hosts = [f"127.0.1.{machine}:{self.ports[6379]}" for machine in range(1, 2 * len(self.zones) + 2)]
        client = self.enter_context(Client(hosts, patience=PATIENCE, ssl=True, ssl_ca_certs=self.folder / "certs/ca.crt", ssl_check_hostname=False, **login))

        def trade(caller):
            while not stop.is_set():
                reply = client.insist(*f"TXN {caller}-{made[caller]} ADD payer:{caller} -1 ADD payee:{caller} 1".split())
                assert reply[0] in ("committed", b"committed")
                made[caller] += 1

        def await_trades():
            goals = [count + 20 for count in made]
            eventually(lambda: all(count >= goal for count, goal in zip(made, goals, strict=True)))

        with ThreadPoolExecutor(len(made)) as threads:
            traders = threads.map(trade, range(len(made)))
            try:
                yield await_trades
            finally:
                stop.set()
                list(traders)
        for caller, count in enumerate(made):
            assert list(map(int, client.insist("MGET", f"payer:{caller}", f"payee:{caller}"))) == [-count, count]

    def await_members(self):
        """The nodes' IDs, once the cluster is healthy."""

        def healthy():
            status = json.loads(self.as_admin(["tallyport", "status", "--json"]))
            return status["healthy"] and status["nodes"]

        nodes = eventually(healthy)
        assert [node["zone"] for node in nodes] == list(self.zones.values())
        return [node["id"] for node in nodes]


def test_pods_form_a_cluster_and_lose_no_trade_as_each_is_rescheduled(tmp_path):
    with Pods(tmp_path) as pods:
        pods.form()
        members = pods.await_members()
        with pods.trading() as await_trades:
            # The last is a machine that dies.
            for pod, end in [*((pod, "terminate") for pod in reversed(pods.zones)), ("db-1", "kill")]:
                getattr(pods.processes[pod], end)()
                pods.processes[pod].wait()
                await_trades()
                pods.start(pod)
                pods.await_ready()
        assert pods.await_members() == members


@pytest.mark.parametrize("replicas", [3, 5])
def test_the_guides_script_moves_each_zone_to_new_machines_and_loses_no_trade(tmp_path, replicas):
    guide = (CHART.parents[2] / "docs/operate/maintenance.md").read_text()
    before_patching = re.search(r"; do\n(.*)  patch_zone", guide, re.DOTALL)[1].replace("30m", f"{PATIENCE}s")
    with Pods(tmp_path, nodes=6, replicas=replicas) as pods:
        pods.form()
        members = pods.await_members()
        with pods.trading() as await_trades:
            for zone in sorted(set(pods.zones.values())):
                assert "can stop" in pods.as_admin(["sh", "-ec", f"zone={zone}\n{before_patching}"])
                moving = [pod for pod in pods.zones if pods.zones[pod] == zone]
                for pod in moving:
                    pods.processes[pod].terminate()
                assert [pods.processes[pod].wait() for pod in moving] == [0, 0]
                await_trades()
                for pod in moving:
                    pods.start(pod)
                eventually(lambda: pods.passes("db-0", "startupProbe"))
        assert pods.await_members() == members
