"""The shipped alerts and dashboard, in a real Prometheus that scrapes a secure cluster as the guide says."""

import json
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

import yaml

from rig import BINARY, Cluster, eventually

REPO = Path(__file__).resolve().parents[2]
GUIDE = (REPO / "docs/operate/monitoring.md").read_text()
ALERTS, DASHBOARD = REPO / "deploy/monitoring/alerts.yaml", REPO / "deploy/monitoring/dashboard.json"


def test_the_alerts_are_those_of_the_guide_and_name_pages_that_exist():
    rules = yaml.safe_load(ALERTS.read_text())["groups"][0]["rules"]
    listed = re.findall(r"^\| `(.*?)` \| (.*?) \|", GUIDE.partition("| alert when |")[2].partition("\n\n")[0], re.MULTILINE)
    assert [(rule["expr"], rule.get("for", "at once")) for rule in rules] == listed
    assert all((REPO / rule["annotations"]["runbook"]).is_file() for rule in rules)


def test_every_panel_has_data_and_only_what_is_wrong_raises_an_alert():
    with Cluster(secure=True) as cluster:
        certs, address = Path(cluster.dir, "certs"), f"127.0.0.1:{cluster.spare_port}"
        config = re.search(r"```yaml\n([^`]*)```", GUIDE)[1].replace("metrics", "admin")
        config = re.sub(r"db(\d):8379", lambda name: f"127.0.0.1:{cluster.ports[int(name[1]) - 1] + 5}", config)
        (certs / "prometheus.yaml").write_text("global: { scrape_interval: 1s, evaluation_interval: 1s }\n" + config)
        shutil.copy(ALERTS, certs)
        options = f"--config.file={certs}/prometheus.yaml", f"--storage.tsdb.path={cluster.dir}/tsdb", f"--web.listen-address={address}"
        cluster.start(["prometheus", "--log.level=warn", *options])

        def ask(path, **query):
            with suppress(OSError), urlopen(f"http://{address}/api/v1/{path}?{urlencode(query)}") as response:
                return json.load(response)["data"]
            return {}

        def raised():
            # A busy machine may raise the last two by itself.
            return {alert["labels"]["alertname"] for alert in ask("alerts").get("alerts", [])} - {"TallyportDiskFilling", "TallyportNodeSlow"}

        eventually(lambda: raised() == {"TallyportBackupStale"})
        login = "--host", cluster.hosts[0], "--tls-ca", certs / "ca.crt", "--password-file", certs / "admin.password"
        subprocess.run([BINARY, "backup", "--to", f"{cluster.dir}/backup", *login], check=True)
        eventually(lambda: not raised())

        for panel in json.loads(DASHBOARD.read_text())["panels"]:
            for target in panel["targets"]:
                query = target["expr"].replace("$job", "tallyport").replace("$__rate_interval", "1m")
                print(query)
                eventually(lambda query=query: ask("query", query=query)["result"])
        assert set(re.findall(r"tallyport_\w+", ALERTS.read_text() + DASHBOARD.read_text())) <= set(ask("label/__name__/values"))
        assert {rule["health"] for rule in ask("rules")["groups"][0]["rules"]} == {"ok"}

        cluster.kill(2)
        eventually(lambda: {"TallyportNodeDown", "TallyportShortOfAReplica"} <= raised())
