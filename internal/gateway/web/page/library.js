// What the node publishes: how far it has come, the search, and withdrawing.

import { actionButton, failure, following, onPress, say } from "./actions.js";
import { batchSize, stateOf, tell } from "./api.js";
import { inFolder, nameOf, summary } from "./folders.js";
import { addRows, clearRows, listOfRows, rowCount, rowOf, standingRows, updateRows } from "./rows.js";
import { count, el, figure, noun, number, show, span } from "./show.js";
import { canUndo, showWithdrawals, undo, withdraw } from "./withdrawals.js";

const [fewRows, pageSize] = [6, 50];
const typingPause = 200;

const box = document.getElementById("filter");
// A view is the most pressing few keys, or else one page of those that match a search. cursors lead to that page.
let view = null;
// page is the node's last answer for the view.
let page;
let typing;
// chosen are the keys that the user is being asked about, and withdrawn those of the last withdrawal.
let chosen = [];
let withdrawn = [];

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

// refreshLibrary adds the rows that the view has gained.
export async function refreshLibrary() {
  const mine = view;
  const answer = await (mine ? pageOf(mine.search, pageSize, mine.cursors.at(-1)) : tell("GET", `v1/published?limit=${fewRows}`));
  if (mine !== view) return;
  page = answer;
  for (const p of page.publications) {
    const isPressing = (p.attacked || (p.error && !p.findable)) && rowCount() < pageSize;
    if (view || isPressing || standingRows() < fewRows) addRows([p]);
  }
  if (rowCount() === 0 && view?.cursors.length > 1) await back();
  else draw();
}

// followRows asks after the rows that there are, which costs the node little.
export async function followRows(status) {
  const leaving = await showWithdrawals(status, fewRows);
  if (!view && rowCount() < pageSize) addRows(leaving);
  await updateRows();
  draw();
}

// showShared adds rows for the first of what has just been shared.
export async function showShared(keys) {
  const shared = await stateOf(keys.slice(0, fewRows));
  if (view) return;
  addRows(shared.values());
  draw();
  const list = document.querySelector(".library:not(:hover)");
  if (list && shared.size > 0) list.scrollTop += list.querySelector(`[data-row="${[...shared.keys()][0]}"]`).getBoundingClientRect().top - list.getBoundingClientRect().top;
}

function draw() {
  if (!page) return;
  show("published",
    figure(number(page.total), view?.search ? `matching ${noun(page.total, "key")}` : noun(page.total, "key")),
    listOfRows(),
    el("p.small.pager", view ? pager(page) : remainder(page)));
}

function remainder({ total }) {
  if (rowCount() === 0) return "Nothing yet but where to reach you.";
  return total > standingRows() && [`And ${count(total - standingRows(), "other")}.`, actionButton("turn", "", "Show all")];
}

function pager({ total, next }) {
  return [
    view.cursors.length > 1 && actionButton("back", "", "Previous"),
    next && actionButton("turn", next, "Next"),
    view.search && total > 1 && actionButton("clear", total, `Withdraw all ${number(total)}`),
  ];
}

async function look(next) {
  [view, page] = [next, undefined];
  clearRows();
  await refreshLibrary();
  document.querySelector(".library")?.scrollTo(0, 0);
}

const back = () => look({ ...view, cursors: view.cursors.slice(0, -1) });

const titleOf = (publications) =>
  publications.every((p) => nameOf(p) === nameOf(publications[0])) ? `“${nameOf(publications[0])}”` : count(publications.length, "key");

// The message follows the node: it says when the withdrawal is saved, and goes if the keys are provided again.
async function withdrawThese(publications) {
  const keys = publications.map((p) => p.key);
  const wasAnnounced = await withdraw(keys);
  withdrawn = publications;
  const message = (isSaved) => [
    el("p.pager", `${isSaved ? "Withdrew" : "Withdrawing"} ${titleOf(publications)}.`, keys.some(canUndo) && actionButton("restore", "", "Undo")),
    wasAnnounced && el("p.quiet", "What a program still has comes back with its next announce."),
  ];
  return following(message(false), async () => {
    const known = [...(await stateOf(keys.slice(0, pageSize))).values()];
    if (known.some((p) => !p.withdrawn)) return;
    const areTheRestSaved = keys.length <= pageSize || (await tell("GET", "v1/withdrawing?limit=1")).total === 0;
    return message(known.every((p) => p.saved || p.ended) && areTheRestSaved);
  });
}

async function restore(publications) {
  const keys = await undo(publications.map((p) => p.key));
  const isRestored = new Set(keys);
  if (keys.length === 0) return el("p", "There was nothing left to undo.");
  const message = () => el("p", `Put ${titleOf(publications.filter((p) => isRestored.has(p.key)))} back in your library.`);
  return following(message(), async () => [...(await stateOf(keys.slice(0, pageSize))).values()].every((p) => !p.withdrawn) && message());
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
  return [el("p.pager", question, actionButton("sure", "", "Yes, withdraw them"), otherwise, actionButton("cancel", "", "Cancel")), el("ul.rows.chosen", summary(publications))];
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
  const p = rowOf(key) ?? { key };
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
onPress("cancel", "library-said", () => {});
onPress("undo", "library-said", (key) => restore([rowOf(key) ?? { key }]));
onPress("restore", "library-said", () => restore(withdrawn));
onPress("sure", "library-said", () => withdrawThese(chosen));

box.addEventListener("input", () => {
  const search = box.value.trim();
  // The search is made again once the node answers, and the message then goes.
  const failed = (error) => say("library-said", following(failure(error), refreshLibrary));
  // A question was about the last search. An offer to undo stays.
  if (!document.querySelector("[data-restore]")) say("library-said");
  clearTimeout(typing);
  typing = setTimeout(() => look(search ? { search, cursors: [""] } : null).catch(failed), typingPause);
});
