// A key's history, and an item's way from owner to owner.

import { el } from "./draw.js";

/** An item is followed through so many owners, and so many pages of each owner's history. */
const MOST_OWNERS = 50;
const MOST_PAGES = 50;

const $ = (id) => document.getElementById(id);
const isText = (value) => typeof value === "string";
const show = (value) => (value === null ? "nothing" : isText(value) ? value : value.omitted ? "not kept" : `base64:${value.base64}`);

/** An item is a field, as in an inventory, or a value, as in a listing. */
const holds = (change, side, item) => (change.field === item ? (change[side] ?? null) !== null : change[side] === item);
const gains = (change, item) => holds(change, "after", item) && !holds(change, "before", item);
const loses = (change, item) => holds(change, "before", item) && !holds(change, "after", item);

/** Counts the questions, so that a slow answer does not appear under a later one. */
let question = 0;

function link(text, action) {
  return Object.assign(el("button", "link mono", text), { type: "button", onclick: action });
}

function describeChange({ key, field, add, before, after }) {
  const name = isText(key) ? link(key, () => look(key, "")) : show(key);
  const edit = add === undefined ? `${show(before)} → ${show(after)}` : `${add < 0 ? "" : "+"}${add}`;
  return el("div", "mono", name, field === undefined ? ": " : ` ${show(field)}: `, edit);
}

function describe({ id, time, changes, expiries = [] }, heading = "") {
  const expiry = ({ key, after }) => el("div", "mono", `${show(key)} expires: ${after === null ? "never" : new Date(after).toJSON()}`);
  const title = el("div", "", el("strong", "", heading), el("span", "dim", ` ${time} `), id === null ? "no ID" : show(id));
  return el("div", "transaction", title, ...changes.map(describeChange), ...expiries.map(expiry));
}

async function page(key, before) {
  const response = await fetch(`api/history?before=${before ?? ""}&key=${encodeURIComponent(key)}`, { cache: "no-store" });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function listChanges(key, before) {
  const { transactions, next } = await page(key, before);
  const older = link("Older…", () => answer(() => listChanges(key, next), (found) => older.replaceWith(...found)));
  const found = [...transactions.map((transaction) => describe(transaction)), ...(next ? [older] : [])];
  return found.length || before ? found : ["No transaction that is still kept has changed this key."];
}

/** The last transaction before `cursor` in which the key gained the item. */
async function findArrival(key, item, cursor) {
  const isArrival = (it) => (!cursor || it.cursor < cursor) && it.changes.some((change) => change.key === key && gains(change, item));
  for (let pages = 0, before; pages < MOST_PAGES; pages++) {
    const { transactions, next } = await page(key, before);
    const arrival = transactions.find(isArrival);
    if (arrival || !next) return arrival;
    before = next;
  }
  throw new Error(`the history of ${key} is too long to search here; use tallyport history key`);
}

async function followItem(key, item) {
  const found = [];
  for (let cursor; found.length < MOST_OWNERS; ) {
    const arrival = await findArrival(key, item, cursor);
    if (!arrival) return [...found, `The history that is kept does not show ${key} getting ${item}.`];
    const source = arrival.changes.find((change) => isText(change.key) && change.key !== key && loses(change, item));
    found.push(describe(arrival, source ? `${source.key} → ${key}` : `Made in ${key}`));
    if (!source) return found;
    [key, cursor] = [source.key, arrival.cursor];
  }
  return [...found, link("Earlier owners…", () => look(key, item))];
}

async function answer(find, display) {
  const asked = ++question;
  const found = await find().catch((error) => [el("strong", "dot toned warn", "Cannot tell"), error.message]);
  if (asked === question) display(found);
}

function look(key, item) {
  [$("key").value, $("item").value] = [key, item];
  $("trail").replaceChildren("Looking…");
  answer(() => (item ? followItem(key, item) : listChanges(key)), (found) => $("trail").replaceChildren(...found));
}

$("follow").onsubmit = (event) => {
  event.preventDefault();
  look($("key").value, $("item").value);
};
