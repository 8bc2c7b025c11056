"""The console in a real browser. With SCREENSHOTS set to a directory, each scene is saved there."""

import json
import os
import random
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis
from playwright.sync_api import expect, sync_playwright
from tallyport import Client, Transaction

from rig import BINARY, PATIENCE, Cluster, eventually

QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update"]
HOSTILE = "<img src=x onerror=alert(1)>"
expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which(os.environ["CHROMIUM"]), args=QUIET)


@pytest.fixture
def page(browser):
    """It must raise no error, and ask nothing of any other host."""
    with browser.new_page(viewport={"width": 1360, "height": 800}, color_scheme="dark") as page:
        errors, origins = [], set()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: origins.add(request.url.split("/")[2]))
        yield page
    assert errors == [] and len(origins) == 1


def capture(page, scene):
    if directory := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{directory}/{scene}.png", full_page=True)


def look_up(page, id):
    page.get_by_label("Find a transaction").fill(id)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#found")


def test_looking_an_id_up_does_not_fence_it(cluster, page):
    page.goto(cluster.consoles[2])
    order = Transaction("{ann}order +17&%é").set("note", HOSTILE).get("note")
    expect(look_up(page, order.id)).to_contain_text("No outcome yet")

    client = Client(cluster.hosts)
    assert client.run(order).committed
    expect(look_up(page, order.id)).to_have_text(f"CommittedAll of it happened.1) {HOSTILE}")
    client.run(Transaction("poor").get("note").require("nothing", "exists"))
    expect(look_up(page, "poor")).to_contain_text("guard at clause 2")


def test_an_item_is_followed_from_owner_to_owner(own_cluster, page):
    page.goto(own_cluster.consoles[1])
    page.get_by_label("Follow an item").fill("inv:{cy}")
    page.get_by_role("button", name="Show history").click()
    expect(page.locator("#trail")).to_contain_text("history is off")

    client = Client(own_cluster.hosts)
    client.insist("HISTORY", "ENABLE", 3600)
    client.run(Transaction("loot").hset("inv:{ann}", "sword", HOSTILE))
    client.run(Transaction("list").hdel("inv:{ann}", "sword").hset("listing:7", "item", "sword"))
    client.run(Transaction("buy").delete("listing:7").hset("inv:{cy}", "sword", HOSTILE).add("wallet:{cy}", -30))
    for number in range(60):
        client.run(Transaction(f"potion-{number}").hadd("inv:{ann}", "potions", 1))
    page.get_by_label("Item", exact=True).fill("sword")
    page.get_by_role("button", name="Show history").click()
    expect(page.locator("#trail strong")).to_have_text(["listing:7 → inv:{cy}", "inv:{ann} → listing:7", "Made in inv:{ann}"])
    expect(page.locator("#trail")).to_contain_text(HOSTILE)
    capture(page, "history")

    page.get_by_role("button", name="inv:{ann}").first.click()
    expect(page.locator("#trail .transaction")).to_have_count(50)
    page.get_by_role("button", name="Older…").click()
    expect(page.locator("#trail .transaction")).to_have_count(62)


def test_it_shows_the_whole_clusters_load_and_its_hot_key(cluster, page):
    # The page comes from a node that takes none of the requests.
    page.goto(cluster.consoles[2])
    client, done = Client(cluster.hosts[:2]), threading.Event()

    def scramble(player):
        while not done.is_set():
            client.run(Transaction.near(player).add(player, 1).set(HOSTILE, player))

    with ThreadPoolExecutor(16) as pool:
        try:
            pool.map(scramble, [f"player{number}" for number in range(16)])
            expect(page.locator("#charts b").nth(0)).to_have_text(re.compile("^[1-9]"))
            expect(page.locator("#charts b").nth(2)).to_have_text(re.compile(r"^[\d.]+ m?s$"))
            expect(page.locator("#hot-keys")).to_contain_text(HOSTILE)
            capture(page, "busy")
        finally:
            done.set()
    expect(page.locator("#charts b").nth(0)).to_have_text("0")


def test_it_follows_a_cluster_down(own_cluster, page):
    page.goto(own_cluster.consoles[0])
    expect(page.locator("#verdict")).to_have_text("Healthyall 12 shards serveCan lose any 1 node")

    own_cluster.kill(2)
    expect(page.locator("#word")).to_have_text("Degraded")
    expect(page.locator("#nodes")).to_contain_text(f"{own_cluster.hosts[2]} down")
    expect(page.locator("#shard-legend")).to_have_text("12 short of a replica")
    capture(page, "degraded")

    own_cluster.kill(1)
    expect(page.locator("#shard-legend")).to_have_text("12 unavailable")
    expect(look_up(page, "any")).to_contain_text("Cannot tell")
    capture(page, "unavailable")

    own_cluster.kill(0)
    expect(page.locator("#word")).to_have_text("No contact")
    capture(page, "no-contact")


def test_it_works_behind_tls_and_a_login_as_the_python_client_does(browser):
    with Cluster(secure=True) as cluster:
        password = Path(cluster.dir, "certs/admin.password").read_text().strip()
        tls = {"ssl": True, "ssl_ca_certs": f"{cluster.dir}/certs/ca.crt", "username": "admin"}
        order = Transaction.near("secret").set("secret", 1)
        with pytest.raises(redis.AuthenticationError):
            Client(cluster.hosts, password="wrong", **tls).run(order)
        assert Client(cluster.hosts, password=password, **tls).run(order).committed

        login = {"username": "admin", "password": password}
        with browser.new_page(ignore_https_errors=True, http_credentials=login) as page:
            page.goto(cluster.consoles[0])
            expect(page.locator("#word")).to_have_text("Healthy")
            expect(look_up(page, order.id)).to_contain_text("Committed")


def test_it_shows_versions_zones_a_backup_a_split_and_a_standby(own_cluster, browser, page):
    page.goto(own_cluster.consoles[0])
    release = subprocess.check_output([BINARY, "--version"], text=True).strip().removeprefix("tallyport ")
    expect(page.locator("#releases td")).to_have_text([release, re.compile(r"\d+"), "3"])
    expect(page.locator("#backups")).to_have_text("None has been taken.")
    expect(page.locator("#zone-list")).to_have_text("No node has a --zone.")

    folder, host = Path(own_cluster.dir, "backup"), ["--host", own_cluster.hosts[0]]
    own_cluster.start([BINARY, "backup", "--follow", "--to", folder, *host])
    expect(page.locator("#backups td").nth(1)).to_have_text(re.compile(r"^\d+ s ago$"))
    name = json.loads((folder / "manifest.json").read_text())["backup"]["id"]
    expect(page.locator("#backups td").first).to_have_text(str(name))
    subprocess.run([BINARY, "split", "--key", "a", *host], check=True)
    expect(page.locator("#shard-count")).to_contain_text("13 after 1 split")

    own_cluster.kill(2)
    own_cluster.commands[2] += ["--zone", "east"]
    own_cluster.restart(2)
    expect(page.locator("#zone-list tr").filter(has_text="east")).to_contain_text("1 of 1")
    capture(page, "upkeep")

    # A standby's split waits for its promotion, and so stays in sight.
    with Cluster(nodes=1) as standby, browser.new_page() as other:
        host = ["--host", standby.hosts[0]]
        follower = standby.start([BINARY, "restore", "--follow", "--from", folder, *host])
        other.goto(standby.consoles[0])
        expect(other.locator("#sentence")).to_have_text(re.compile(r"a standby, \d+ s behind"))
        standby.start([BINARY, "split", "--key", "a", *host])
        expect(other.locator("#splits")).to_contain_text("or a restore to finish")
        capture(other, "standby")
        subprocess.run([BINARY, "promote", *host], check=True)
        expect(other.locator("#shard-count")).to_contain_text("after 1 split")
        expect(other.locator("#splits")).to_be_empty()
        eventually(lambda: follower.poll() is not None)


def inflate(overview, size, shards, down):
    """A real overview, with its first node and shard copied many times."""
    dice, status = random.Random(1), overview["status"]
    node, metrics, shard = status["nodes"][0], overview["metrics"][0], overview["shards"][0]
    names = [{"addr": f"10.0.{n // 250}.{n % 250 + 1}:6379", "zone": f"zone-{n % 4}"} for n in range(size)]
    status["nodes"] = [node | name | {"up": n not in down} for n, name in enumerate(names)]
    overview["metrics"] = [None if n in down else metrics for n in range(size)]
    overview["shards"] = []
    for _ in range(shards):
        replicas = dice.sample(range(size), 3)
        up = [n for n in replicas if n not in down]
        overview["shards"].append(shard | {
            "condition": {3: "sound", 2: "short"}.get(len(up), "unavailable"),
            "replicas": replicas,
            "leader": up[0] if len(up) > 1 else None,
            "requests": int(overview["taken_ms"] * dice.uniform(0.05, 0.3)),
        })
    status |= {"healthy": False, "tolerates": 0, "verdict": f"DEGRADED: {len(down)} of {size} nodes down"}
    return overview


def test_a_thousand_nodes_fit_one_screen_with_trouble_on_top(cluster, page):
    def answer(route):
        route.fulfill(json=inflate(route.fetch().json(), size=1000, shards=16384, down={417, 733}))

    page.set_viewport_size({"width": 1920, "height": 1080})
    page.route("**/api/overview", answer)
    page.goto(cluster.consoles[0])
    expect(page.locator("#node-legend")).to_have_text("2 down998 up")
    expect(page.locator("#nodes tr").nth(1)).to_contain_text("10.0.1.168:6379 down")
    expect(page.locator("#nodes tr").nth(3).locator("td").nth(4)).to_have_text(re.compile("^[1-9]"))
    page.locator("#zones canvas").first.hover(position={"x": 2, "y": 2})
    expect(page.locator("#tip")).to_contain_text("10.0.0.1:6379: up")
    capture(page, "thousand")
    assert page.evaluate("document.documentElement.scrollHeight") <= 1080
    page.unroute_all(behavior="ignoreErrors")


def test_it_is_not_healthy_while_requests_are_refused(cluster, page):
    def answer(route):
        overview = route.fetch().json()
        assert {"requests", "errors", "refused"} <= overview["rates"].keys()
        overview["rates"] |= {"requests": 1000, "errors": 380, "refused": 370}
        overview["metrics"][1]["rates"] |= {"requests": 400, "errors": 380, "refused": 370}
        route.fulfill(json=overview)

    page.route("**/api/overview", answer)
    page.goto(cluster.consoles[0])
    expect(page.locator("#word")).to_have_text("Overloaded")
    expect(page.locator("#sentence")).to_contain_text("38% of requests are refused")
    expect(page.locator("#node-legend")).to_have_text("1 failing2 up")
    capture(page, "overloaded")
    page.unroute_all(behavior="ignoreErrors")
