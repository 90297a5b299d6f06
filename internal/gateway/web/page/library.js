// What the node publishes: how far it has come, the search, and withdrawing.

import { actionButton, onPress } from "./actions.js";
import { tell } from "./api.js";
import { expiry, lookUpButton } from "./cards.js";
import { count, el, figure, noun, number, sentence, show, span } from "./show.js";

const pageSize = 50;
const batchSize = 1000;
const typingPause = 200;

const box = document.getElementById("filter");
// A view is the most pressing few keys, or else one page of those that match a search. cursors lead to that page.
let view = null;
let typing;

export function showProgress(s) {
  // One of the node's records is its own address.
  const keys = s.published - 1;
  const saved = Math.max(keys - s.unsaved, 0);
  const isBusy = s.queued > 1 && !s.ports_needed;
  const words = saved < keys ? `${number(saved)} of ${number(keys)} saved` : `${number(s.queued)} to renew or withdraw`;
  show("progress", isBusy && [
    saved < keys && el("progress", { value: saved, max: keys }),
    el("p.quiet", words, s.seconds_left && `, about ${span(s.seconds_left)} left`, "."),
  ]);
}

const pageOf = (search, limit, cursor = "") => tell("GET", `v1/library?${new URLSearchParams({ search, limit, cursor })}`);

export async function refreshLibrary() {
  const mine = view;
  const page = await (mine ? pageOf(mine.search, pageSize, mine.cursors.at(-1)) : tell("GET", "v1/published?limit=6"));
  if (mine !== view) return;
  show("published",
    figure(number(page.total), view?.search ? `matching ${noun(page.total, "key")}` : noun(page.total, "key")),
    el("ul.rows.library", page.publications.map(row)),
    el("p.small.pager", view ? pager(page) : remainder(page)));
}

function row(p) {
  return el("li", lookUpButton("providers", p.key), state(p), actionButton("withdraw", p.key, "Withdraw"), p.name && el("div.name", p.name));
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
  view = next;
  return refreshLibrary();
}

const withdraw = (keys) => tell("POST", "v1/batch", { keys, withdraw: true });
const comesBack = "What an attached client still has comes back with its next announce.";

async function withdrawAll(search) {
  let done = 0;
  for (let cursor = ""; cursor !== undefined; ) {
    const { publications, next } = await pageOf(search, batchSize, cursor);
    if (publications.length > 0) await withdraw(publications.map((p) => p.key));
    [done, cursor] = [done + publications.length, next];
    show("library-said", el("p.quiet", `${number(done)} so far. Keep this tab open.`));
  }
  return el("p", `Withdrawing ${count(done, "key")}. ${comesBack}`);
}

onPress("turn", "library-said", (cursor) => look({ search: view?.search ?? "", cursors: [...(view?.cursors ?? []), cursor] }));
onPress("back", "library-said", () => look({ ...view, cursors: view.cursors.slice(0, -1) }));
onPress("withdraw", "library-said", async (key) => {
  await withdraw([key]);
  return el("p", `Withdrawing it. ${comesBack}`);
});
onPress("clear", "library-said", (total) =>
  el("p.pager", `Withdraw the ${number(Number(total))} that match “${view.search}”?`, actionButton("sure", encodeURIComponent(view.search), "Yes, withdraw them")));
onPress("sure", "library-said", (search) => withdrawAll(decodeURIComponent(search)));

box.addEventListener("input", () => {
  const search = box.value.trim();
  const failed = (error) => show("library-said", el("p.alarm", sentence(error.message)));
  show("library-said");
  clearTimeout(typing);
  typing = setTimeout(() => look(search ? { search, cursors: [""] } : null).catch(failed), typingPause);
});
