// What the node publishes: how far it has come, the search, and withdrawing.

import { actionButton, onPress } from "./actions.js";
import { tell } from "./api.js";
import { expiry, lookUpButton } from "./cards.js";
import { inFolder, nameOf, summary } from "./folders.js";
import { count, el, figure, noun, number, sentence, show, span } from "./show.js";
import { batchSize, isLeaving, withdraw } from "./withdrawals.js";

const pageSize = 50;
const typingPause = 200;

const box = document.getElementById("filter");
// A view is the most pressing few keys, or else one page of those that match a search. cursors lead to that page.
let view = null;
let typing;
// rows are those that are shown. chosen are the keys that the user is being asked about.
let rows = [];
let chosen = [];

export function showProgress(s) {
  // One of the node's records is its own address.
  const keys = s.published - 1;
  const saved = Math.max(keys - s.unsaved, 0);
  const isBusy = s.queued > 1 && !s.ports_needed;
  const isCutOff = s.diagnosis[0].code === "no-peers";
  const words = saved < keys ? `${number(saved)} of ${number(keys)} saved` : `${number(s.queued)} to renew or withdraw`;
  show("progress", isBusy && [
    saved < keys && el("progress", { value: saved, max: keys }),
    el("p.quiet", words, isCutOff ? ", and waiting for a connection" : s.seconds_left && `, about ${span(s.seconds_left)} left`, "."),
  ]);
}

const pageOf = (search, limit, cursor = "") => tell("GET", `v1/library?${new URLSearchParams({ search, limit, cursor })}`);

export async function refreshLibrary() {
  const mine = view;
  const page = await (mine ? pageOf(mine.search, pageSize, mine.cursors.at(-1)) : tell("GET", "v1/published?limit=6"));
  if (mine !== view) return;
  // A withdrawn row keeps its place, so that no other comes under the pointer.
  const listed = new Set(page.publications.map((p) => p.key));
  const before = rows;
  rows = [...page.publications];
  before.forEach((p, place) => p.withdrawn && !listed.has(p.key) && rows.splice(place, 0, p));
  if (rows.length === 0 && view?.cursors.length > 1) return back();
  show("published",
    figure(number(page.total), view?.search ? `matching ${noun(page.total, "key")}` : noun(page.total, "key")),
    el("ul.rows.library", rows.map(row)),
    el("p.small.pager", view ? pager(page) : remainder(page)));
}

function row(p) {
  const parts = p.withdrawn
    ? el("span.quiet", isLeaving(p.key) ? "being withdrawn" : "withdrawn")
    : [state(p), actionButton("withdraw", p.key, "Withdraw")];
  return el("li", { tabindex: -1, "data-row": p.key }, lookUpButton("providers", p.key), parts, p.name && el("div.name", p.name));
}

function state(p) {
  if (p.attacked) return el("span.alarm", p.saved ? "under attack, and saved" : "under attack, not saved yet");
  if (p.findable) return el("span.quiet", "can be found, not saved yet");
  if (!p.saved) return el(p.error ? "span.alarm" : "span.quiet", { title: p.error ?? "" }, "not saved yet");
  return p.renew ? expiry(p, "renews within") : expiry(p);
}

function remainder({ publications, total }) {
  if (total === 0) return "Nothing yet but where to reach you.";
  return total > publications.length && [`And ${count(total - publications.length, "other")}.`, actionButton("turn", "", "Show all")];
}

function pager({ total, next }) {
  return [
    view.cursors.length > 1 && actionButton("back", "", "Previous"),
    next && actionButton("turn", next, "Next"),
    view.search && total > 1 && actionButton("clear", total, `Withdraw all ${number(total)}`),
  ];
}

function look(next) {
  [view, rows] = [next, []];
  return refreshLibrary();
}

const back = () => look({ ...view, cursors: view.cursors.slice(0, -1) });

async function withdrawThese(publications) {
  const keys = new Set(publications.map((p) => p.key));
  for (const p of rows) p.withdrawn ||= keys.has(p.key); // If this fails, the node still lists it, and that wins.
  await withdraw([...keys]);
  const isOne = publications.every((p) => nameOf(p) === nameOf(publications[0]));
  return el("p", `Withdrawing ${isOne ? `“${nameOf(publications[0])}”` : count(keys.size, "key")}. `,
    "What an attached client still has comes back with its next announce.");
}

async function matchesOf(search) {
  const matches = [];
  for (let cursor = ""; cursor !== undefined; ) {
    const { publications, next } = await pageOf(search, batchSize, cursor);
    matches.push(...publications.map(({ key, name }) => ({ key, name })));
    cursor = next;
  }
  return matches;
}

// confirmation lists some keys, and offers to withdraw just those, whatever the library has by then.
function confirmation(publications, question, otherwise) {
  chosen = publications;
  return [el("p.pager", question, actionButton("sure", "", "Yes, withdraw them"), otherwise), el("ul.rows.chosen", summary(publications))];
}

async function offerMatches({ beyondFolder }) {
  const { search } = view;
  const matches = await matchesOf(search);
  const folder = !beyondFolder && inFolder(matches, search);
  if (matches.length === 0) return el("p", "Nothing matches any more.");
  if (!folder) return confirmation(matches, `Withdraw the ${number(matches.length)} that match “${search}”?`);
  const others = matches.length - folder.length;
  return confirmation(folder, `Withdraw the ${number(folder.length)} in the folder “${search}”?`,
    others > 0 && actionButton("widen", "", `Include the ${number(others)} outside it`));
}

// The node does not know which two keys are one hybrid torrent's, but they are info hashes of the same name.
async function offerOne(key) {
  const p = rows.find((shown) => shown.key === key) ?? { key };
  const isInfoHash = (other) => other.key.length === 40;
  const namesakes = p.name && isInfoHash(p) ? (await matchesOf(p.name)).filter((other) => other.name === p.name && isInfoHash(other)) : [];
  if (namesakes.length < 2) return withdrawThese([p]);
  return confirmation(namesakes, `${number(namesakes.length)} keys have this name, as a hybrid torrent’s do, and it can be found by each. Withdraw them together?`,
    actionButton("only", key, "Only this one"));
}

onPress("turn", "library-said", (cursor) => look({ search: view?.search ?? "", cursors: [...(view?.cursors ?? []), cursor] }));
onPress("back", "library-said", back);
onPress("withdraw", "library-said", offerOne);
onPress("only", "library-said", (key) => withdrawThese(chosen.filter((p) => p.key === key)));
onPress("clear", "library-said", () => offerMatches({ beyondFolder: false }));
onPress("widen", "library-said", () => offerMatches({ beyondFolder: true }));
onPress("sure", "library-said", () => withdrawThese(chosen));

box.addEventListener("input", () => {
  const search = box.value.trim();
  const failed = (error) => show("library-said", el("p.alarm", sentence(error.message)));
  show("library-said");
  clearTimeout(typing);
  typing = setTimeout(() => look(search ? { search, cursors: [""] } : null).catch(failed), typingPause);
});
