// The rows of the library. Each shows what the node says of its key. None moves or goes until the user asks for another
// list, so that no button comes under the pointer in the place of another.

import { actionButton } from "./actions.js";
import { secondsUntil, stateOf } from "./api.js";
import { expiry, lookUpButton, places } from "./cards.js";
import { el } from "./show.js";
import { canUndo, remember } from "./withdrawals.js";

// rows has the publications by key, in the order in which they came.
let rows = new Map();
let asked = 0;

export const rowOf = (key) => rows.get(key);
export const rowCount = () => rows.size;
export const standingRows = () => [...rows.values()].filter(stands).length;

export function clearRows() {
  rows = new Map();
}

export function addRows(publications) {
  for (const p of publications) if (!rows.has(p.key)) rows.set(p.key, p);
}

export async function updateRows() {
  const [mine, keys, turn] = [rows, [...rows.keys()], ++asked];
  const now = await stateOf(keys);
  if (turn !== asked) return;
  // What a command or another tab has withdrawn can be undone too.
  const gone = keys.filter((key) => now.get(key)?.withdrawn).map((key) => mine.get(key)).filter((p) => p.offer?.renew);
  if (gone.length > 0) remember(gone);
  for (const key of keys) {
    const p = now.get(key) ?? { key, ended: true };
    mine.set(key, { ...p, name: p.name ?? mine.get(key).name });
  }
}

const hasExpired = (p) => p.expires && !p.offer && !p.announced && secondsUntil(p.expires) <= 0;
const stands = (p) => !p.ended && !p.withdrawn && !hasExpired(p);

export const listOfRows = () => el("ul.rows.library", [...rows.values()].map(row));

// A row has the same parts in every state, and none of them wraps but the name.
function row(p) {
  const button = stands(p) ? actionButton("withdraw", p.key, "Withdraw") : canUndo(p.key) ? actionButton("undo", p.key, "Undo") : el("span");
  return el("li", { tabindex: -1, "data-row": p.key },
    lookUpButton("providers", p.key), state(p), button, where(p), p.name && el("div.name", p.name));
}

function state(p) {
  if (p.ended) return el("span.quiet", "no longer published");
  if (p.withdrawn) return el("span.quiet", p.saved ? "withdrawn" : "being withdrawn");
  if (hasExpired(p)) return el("span.quiet", "expired");
  if (p.attacked) return el("span.alarm", p.saved ? "under attack, and saved" : "under attack, not saved yet");
  if (p.findable) return el("span.quiet", "can be found, not saved yet");
  if (!p.saved) return el(p.error ? "span.alarm" : "span.quiet", { title: p.error ?? "" }, "not saved yet");
  return p.renew ? expiry(p, "renews within") : expiry(p);
}

// The record has the addresses filled in. Until members have it, it may be that of an earlier offer.
function where(p) {
  if (!stands(p)) return el("div.where");
  const offered = p.offer?.addresses ?? [];
  if (offered.length === 0 && !p.announced) return el("div.where.quiet", "no address to fetch it from");
  if (p.for_visitors) return el("div.where.quiet", "visitors of the public tracker");
  const all = places({ urls: p.urls, addresses: p.saved || p.findable || p.announced ? p.addresses : offered });
  return el("div.where.quiet", { title: all.map((place) => place.textContent).join(" ") }, all);
}
