// Asks this node for the cluster's overview, again and again while the page is visible, and shows it.

import { bar, chart, el, mosaic, table } from "./draw.js";

/** How many overviews the charts reach back. */
const HISTORY = 60;
/** With more nodes than this, all are drawn as squares and only a few get a row. */
const MOST_ROWS = 12;
const FEW_ROWS = 5;
/** An intent is normally gone in milliseconds, and is pushed after a second. */
const OLD_INTENT_MS = 1000;
/** The cluster is not called healthy while this share of its requests fail, and at least so many a second. */
const FAILING = { share: 0.01, rate: 5 };

const $ = (id) => document.getElementById(id);
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const count = (n) => (n < 1e5 ? Math.round(n).toLocaleString("en") : compact.format(n));
const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
const short = (n) => Number(n.toPrecision(2));
const time = (ms) => (ms === null ? "–" : ms < 1000 ? `${short(ms)} ms` : `${short(ms / 1000)} s`);
const most = (items, measure) => items.reduce((best, item) => Math.max(best, measure(item)), 0);
function period(ms) {
  const [unit, size] = [["d", 864e5], ["h", 36e5], ["min", 6e4]].find(([, each]) => ms >= 2 * each) ?? ["s", 1e3];
  return `${Math.round(Math.max(0, ms) / size)} ${unit}`;
}
function bytes(n) {
  const power = Math.floor(Math.log2(n || 1) / 10);
  return `${short(n / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/** Each has a title, a format, and lines of a name, a tone and a reading. The first is the headline. */
const CHARTS = [
  ["Commits a second", count, [["", "good", (r) => r.committed], ["aborted", "dim", (r) => r.aborted]]],
  ["Values read a second", count, [["", "moving", (r) => r.values_read]]],
  ["Write latency, p99", time, [["", "violet", (r) => r.write_ms.p99], ["read p99", "moving", (r) => r.read_ms.p99]]],
  ["Errors a second", count, [["", "bad", (r) => r.errors], ["refused", "violet", (r) => r.refused], ["waited for a key", "warn", (r) => r.conflicts]]],
];
const NODE_TONES = { down: "bad", "disk full": "bad", slow: "warn", failing: "warn", draining: "warn", leaving: "moving", up: "good" };
const SHARD_TONES = { unavailable: "bad", stalled: "bad", short: "warn", moving: "moving", sound: "good" };
const SHARD_WORDS = { unavailable: "unavailable", stalled: "stalled", short: "short of a replica", moving: "moving", sound: "sound" };

const history = [];
let latest;

function showVerdict(tone, word, sentence, margin) {
  $("verdict").className = tone;
  [$("word").textContent, $("sentence").textContent, $("margin").textContent] = [word, sentence, margin];
  document.title = `${word} · Tallyport`;
}

const failedShare = (rates) => (rates?.errors >= FAILING.rate ? rates.errors / rates.requests : 0);

/** The verdict of `status` is about shards, and says nothing of the requests that they turn away. */
function verdictOf(status, rates) {
  const [, word, sentence] = status.verdict.match(/(.*?): (.*)/);
  if (status.restoring || failedShare(rates) < FAILING.share) return [word, sentence];
  const isOverload = 2 * rates.refused > rates.errors;
  const failures = `${Math.round(100 * failedShare(rates))}% of requests ${isOverload ? "are refused" : "fail"}`;
  return [word !== "HEALTHY" ? word : isOverload ? "OVERLOADED" : "FAILING", `${failures}; ${sentence}`];
}

function showStatus({ status, rates, taken_ms }) {
  const [word, sentence] = verdictOf(status, rates);
  const serves = status.cluster && !status.shards.unavailable && !status.shards.stalled;
  const margin = status.tolerates
    ? `Can lose any ${plural(status.tolerates, "node")}`
    : "One more failure could stop a shard";
  const hasLost = word === "DIVERGED" || status.nodes.some((node) => node.set_aside_files);
  const tone = hasLost ? "bad" : word === "HEALTHY" ? "good" : serves ? "warn" : "bad";
  const asOf = status.restoring?.standby_as_of;
  const shut = asOf ? `a standby, ${period(taken_ms - asOf)} behind, that serves nobody until it is promoted` : "serves nobody until its restore has finished";
  const said = !status.restoring ? sentence : word === "HEALTHY" ? shut : `${sentence}; ${shut}`;
  showVerdict(tone, word[0] + word.slice(1).toLowerCase(), said, serves ? margin : "");
  $("cluster").textContent = status.cluster ? `cluster ${status.cluster}` : "";
}

function showCharts({ rates, refresh_ms }) {
  const span = Math.ceil((HISTORY * refresh_ms) / 60e3) * 60e3;
  const dot = (tone, text) => el("span", `dot ${tone === "dim" ? "plain" : tone}`, text);
  CHARTS.forEach(([, format, lines], index) => {
    const [, reading, canvas] = $("charts").children[index].children;
    const others = lines.slice(1).map(([name, tone, read]) => dot(tone, `${format(read(rates))} ${name}`));
    reading.replaceChildren(el("b", "", format(lines[0][2](rates))), el("span", "legend", ...others));
    const points = (read) =>
      history.map((past) => [1 - (history.at(-1).at - past.at) / span, past.rates ? read(past.rates) : null]);
    const drawn = lines.map(([, tone, read]) => ({ tone, points: points(read).filter(([x]) => x > -0.1) }));
    chart(canvas, drawn, format, `last ${span / 60e3} min`);
  });
}

/** How many there are in each state, leaving out the states that none is in. */
function legend(element, tones, states, words = {}) {
  const entry = ([state, tone]) => {
    const total = states.filter((each) => each === state).length;
    return total ? [el("span", `dot ${tone}`, `${count(total)} ${words[state] ?? state}`)] : [];
  };
  element.replaceChildren(...Object.entries(tones).flatMap(entry));
}

function stateOf(node, metrics) {
  if (node.slow) return "slow";
  if (!node.up) return "down";
  if (metrics?.disk.full) return "disk full";
  if (failedShare(metrics?.rates) >= FAILING.share) return "failing";
  if (node.draining) return "draining";
  return node.role === "active" ? "up" : "leaving";
}

function showNodes({ status, metrics, shards }) {
  const nodes = status.nodes.map((node, index) => {
    return { ...node, metrics: metrics[index], state: stateOf(node, metrics[index]), load: 0 };
  });
  shards.filter((shard) => shard.leader !== null).forEach((shard) => (nodes[shard.leader].load += shard.rate));
  const [busiest, many] = [most(nodes, (node) => node.load), nodes.length > MOST_ROWS];
  $("node-count").textContent = count(nodes.length);
  legend($("node-legend"), NODE_TONES, nodes.map((node) => node.state));
  showZones(many ? nodes : [], busiest);

  const worstFirst = (node) => Object.keys(NODE_TONES).indexOf(node.state);
  const failed = (node) => failedShare(node.metrics?.rates);
  const slowest = (node) => node.metrics?.rates.write_ms.p99 ?? 0;
  const ranked = nodes.toSorted((a, b) => worstFirst(a) - worstFirst(b) || failed(b) - failed(a) || slowest(b) - slowest(a) || b.load - a.load);
  const headings = ["Address", "Zone", "Leads", "Holds", "Shard requests/s", "Commits/s", "Errors/s", "Write p99", "Clients", "Disk used", "Free"];
  const row = ({ addr, zone, state, leaders, replicas, load, metrics }) => [
    el("span", `dot mono ${NODE_TONES[state]}`, addr, el("span", "toned", state === "up" ? "" : ` ${state}`)),
    zone || "–",
    leaders,
    replicas,
    bar(count(load), load / busiest, "good"),
    ...(metrics
      ? [count(metrics.rates.committed), count(metrics.rates.errors), time(metrics.rates.write_ms.p99), count(metrics.clients), bytes(metrics.disk.used), bytes(metrics.disk.free)]
      : Array(6).fill("–")),
  ];
  table($("nodes"), many && "Those in trouble, then the slowest", headings, (many ? ranked.slice(0, FEW_ROWS) : nodes).map(row));
  const reason = ({ addr, slow_reason }) => el("p", "toned warn", `${addr} is slow because ${slow_reason}.`);
  $("slow-nodes").replaceChildren(...nodes.filter((node) => node.slow).slice(0, FEW_ROWS).map(reason));
}

function showZones(nodes, busiest) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  if ($("zones").children.length !== zones.length) {
    $("zones").replaceChildren(...zones.map(() => el("div", "", el("h3", ""))));
  }
  const cell = ({ addr, state, leaders, replicas, load, metrics }) => ({
    tone: NODE_TONES[state],
    load: load / busiest,
    describe: () => [
      `${addr}: ${state}`,
      `leads ${leaders} of its ${plural(replicas, "shard")}, at ${count(load)} requests/s`,
      metrics && `${count(metrics.rates.committed)} commits/s, p99 ${time(metrics.rates.write_ms.p99)}`,
      metrics && `${plural(metrics.clients, "client")}, ${bytes(metrics.disk.free)} of disk free`,
    ],
  });
  zones.forEach((zone, index) => {
    const [panel, members] = [$("zones").children[index], nodes.filter((node) => node.zone === zone)];
    panel.firstChild.replaceChildren(zone && `${zone} `, el("span", "dim", plural(members.length, "node")));
    mosaic(panel, members.map(cell), Math.min(110, 30 + nodes.length / 3));
  });
}

function showShards({ status, shards, splits }) {
  const name = (node) => status.nodes[node].addr + (status.nodes[node].up ? "" : " (down)");
  const busiest = most(shards, (shard) => shard.rate);
  const cell = ({ condition, leader, replicas, rate, intents }, number) => ({
    tone: SHARD_TONES[condition],
    load: rate / busiest,
    label: number,
    describe: () => [
      `Shard ${number}: ${SHARD_WORDS[condition]}`,
      status.stalled.find(({ shard }) => shard === number)?.why,
      leader !== null && `${count(rate)} requests/s, ${plural(intents.open, "open intent")}`,
      ...replicas.map((node) => name(node) + (node === leader ? " leads" : "")),
    ],
  });
  $("shard-count").textContent = `${count(shards.length)}${splits.done ? ` after ${plural(splits.done, "split")}` : ""} · bolder is busier`;
  const lines = splits.under_way.slice(0, FEW_ROWS).map(({ shard, at, doing }) => `Shard ${shard} is splitting at slot ${at}, and is ${doing}.`);
  if (splits.under_way.length > FEW_ROWS) lines.push(`${count(splits.under_way.length)} splits are under way in all.`);
  $("splits").replaceChildren(...lines.map((line) => el("p", "toned moving", line)));
  legend($("shard-legend"), SHARD_TONES, shards.map((shard) => shard.condition), SHARD_WORDS);
  mosaic($("shards"), shards.map(cell), 170);
}

function showZoneList({ status }) {
  const zones = status.zones.some((zone) => zone.name) ? status.zones : [];
  const row = ({ name, nodes, up, leaders, stops_shards, stops_map }) => [
    el("span", `dot ${up === nodes ? "good" : up ? "warn" : "bad"}`, name || "(none)", status.leader_zones.includes(name) ? " (preferred)" : ""),
    `${count(up)} of ${count(nodes)}`,
    count(leaders),
    stops_shards || stops_map ? el("span", "toned warn", stops_shards ? plural(stops_shards, "shard") : "the map") : "nothing",
  ];
  $("zone-margin").textContent = !zones.length ? "" : status.can_lose_any_zone ? "can lose any one" : "cannot spare every one";
  table($("zone-list"), !zones.length && "No node has a --zone.", ["Zone", "Up", "Leads", "Its loss stops"], zones.map(row));
}

function showVersions({ status }) {
  const { active, required } = status.version;
  const releases = status.nodes.flatMap((node) => node.release ?? []);
  const row = (name) => {
    const running = releases.filter((release) => release.name === name);
    return [el("span", "mono", name), most(running, (release) => release.speaks), count(running.length)];
  };
  const isUpgrading = releases.some((release) => release.speaks > active);
  const note = required > active ? `Version ${required} is being finalized.` : isUpgrading && "An upgrade is not finalized, so any node can still go back.";
  $("cluster-version").textContent = status.cluster ? `the cluster is at ${active}` : "";
  table($("releases"), note, ["Release", "Speaks", "Nodes"], [...new Set(releases.map((release) => release.name))].toSorted().map(row));
}

function showBackups({ backups, taken_ms, status }) {
  const row = ({ id, unix_ms }) => [el("span", "mono", id), `${period(taken_ms - unix_ms)} ago`];
  const none = status.shards.unavailable ? "The shards that serve know of none." : "None has been taken.";
  table($("backups"), !backups.length && none, ["ID", "Last checkpoint"], backups.toSorted((a, b) => b.unix_ms - a.unix_ms).map(row));
}

function showContention({ status, shards, hot_keys }) {
  const hot = ({ key, shard, heat }) => [
    Object.assign(el("span", "mono", key), { title: key }),
    shard,
    bar(count(heat), heat / hot_keys[0].heat, "warn"),
  ];
  table($("hot-keys"), !hot_keys.length && "No key is contended.", ["Key", "Shard", "Rate"], hot_keys.map(hot));

  const holders = shards.map(({ intents }, shard) => ({ shard, ...intents })).filter(({ open }) => open);
  const oldest = holders.sort((a, b) => b.oldest_ms - a.oldest_ms).slice(0, 3);
  const age = (ms) => el("span", ms >= OLD_INTENT_MS ? "toned bad" : "", time(ms));
  const rows = oldest.map(({ shard, open, oldest_ms }) => [shard, count(open), age(oldest_ms)]);
  $("intent-count").textContent = `${count(status.intents.open)} on ${plural(holders.length, "shard")}`;
  const unseen = status.shards.unavailable && "Unavailable shards cannot say what they hold.";
  table($("intents"), unseen || (!rows.length && "None."), ["Shard", "Open", "Oldest"], rows);
}

function showUsers({ users }) {
  const row = ({ name, commands, refusals, p99_ms }) => [
    Object.assign(el("span", "mono", name), { title: name }),
    bar(count(commands), commands / (users[0].commands || 1), "good"),
    el("span", refusals ? "toned warn" : "", count(refusals)),
    time(p99_ms),
  ];
  table($("users"), !users.length && "Nobody is sending commands.", ["User", "Commands/s", "Refused/s", "p99"], users.map(row));
}

function showEvents({ events }) {
  const row = ({ unix_ms, node, warning, text }) => [
    el("span", "dim", new Date(unix_ms).toLocaleTimeString("en-GB")),
    el("span", "mono", node),
    el("span", warning ? "toned warn" : "", text),
  ];
  table($("events"), !events.length && "None in the last hour.", ["Time", "Node", "Event"], events.map(row));
}

function show() {
  const parts = [showStatus, showCharts, showNodes, showShards, showZoneList, showVersions, showBackups, showContention, showUsers, showEvents];
  if (latest) parts.forEach((part) => part(latest));
}

/** A shard reports only a count, which starts again with each leader, so its rate is found here. */
function remember(overview) {
  overview.at = performance.now();
  overview.shards.forEach((shard, number) => {
    const before = latest?.shards[number];
    const served = before?.leader === shard.leader ? shard.requests - before.requests : 0;
    const elapsed = overview.taken_ms - latest?.taken_ms;
    shard.rate = elapsed > 0 ? (Math.max(0, served) * 1000) / elapsed : (before?.rate ?? 0);
  });
  history.push({ at: overview.at, rates: overview.rates });
  latest = overview;
}

async function ask(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(8000), cache: "no-store" });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function refresh() {
  const began = performance.now();
  const overview = document.hidden ? null : await ask("api/overview").catch((error) => error);
  const lost = overview instanceof Error;
  setTimeout(refresh, began + (latest?.refresh_ms ?? 0) + 100 - performance.now() + (lost ? 500 : 0));
  history.splice(0, history.length - 2 * HISTORY);
  if (!overview || lost) history.push({ at: began });
  if (!overview) return;

  document.querySelector("main").classList.toggle("stale", lost);
  $("contact").className = `dot ${lost ? "bad" : "good"}`;
  $("contact").textContent = lost ? "retrying" : "live";
  if (lost) {
    const advice = "This node does not answer, though the cluster may be well. Every node serves this page.";
    return showVerdict("plain", "No contact", advice, overview.message);
  }
  remember(overview);
  show();
}

function describeOutcome({ outcome, values, reason, clause }) {
  const heading = (tone, word) => el("strong", `dot toned ${tone}`, word);
  if (outcome === "committed") {
    const value = (text, index) => el("span", "mono", `${index + 1}) ${text ?? "(nil)"}`);
    return [heading("good", "Committed"), "All of it happened.", ...values.map(value)];
  }
  if (outcome === "aborted") {
    const where = clause ? ` at clause ${clause}` : "";
    return [heading("bad", "Aborted"), `None of it happened or ever will: ${reason}${where}.`];
  }
  return [heading("plain", "No outcome yet"), "It has not arrived, or is under way, and may still commit."];
}

$("look-up").onsubmit = async (event) => {
  event.preventDefault();
  const id = $("id").value;
  $("found").replaceChildren("Looking…");
  const found = await ask(`api/transaction?id=${encodeURIComponent(id)}`).then(describeOutcome, (error) => {
    return [el("strong", "dot toned warn", "Cannot tell"), error.message];
  });
  // A slow answer must not appear under a later question.
  if (id === $("id").value) $("found").replaceChildren(...found);
};
$("id").oninput = () => $("found").replaceChildren();

const card = ([title]) => el("div", "card chart", el("h2", "", title), el("div", "reading"), el("canvas", ""));
$("charts").append(...CHARTS.map(card));
onresize = () => document.querySelector("main.stale") || show();
refresh();
