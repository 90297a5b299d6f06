// The search box, and what a lookup found.

import { say } from "./actions.js";
import { ask, problemOf } from "./api.js";
import { recordList, showLastLookup } from "./cards.js";
import { showPaths } from "./paths.js";
import { count, el, sentence, show, size, wait } from "./show.js";

const form = document.getElementById("search");
const card = document.getElementById("lookup");
let searches = 0;

// testOnce looks for the node itself, as soon as there is something to find.
// That shows whether the network works before the user has a key to try.
export function testOnce(status) {
  const isFindable = status.ports_needed ? status.published > status.queued : status.published > status.unsaved;
  if (searches > 0 || status.role === "joining" || !isFindable) return;
  search("peers", status.peer, "As a test, you looked for yourself");
}

async function search(kind, key, title) {
  const mine = ++searches;
  card.ariaBusy = true;
  show("answer", el("h3", "Looking…"));
  say("answer-said");
  const began = performance.now();
  let reply = await lookUp(kind, key);
  // 64 digits may be a file's hash or a version 2 torrent's, of which clients announce the first 40.
  if (kind === "providers" && /^[0-9a-f]{64}$/i.test(key) && !shownIn(reply) && (reply.settled || reply.reason)) {
    const other = await lookUp(kind, key.slice(0, 40));
    if (reply.settled || shownIn(other)) reply = other;
  }
  const took = performance.now() - began;
  const { peers: blocked = [] } = reply.records ? {} : await ask("v1/blocked", 5).catch(() => ({}));
  if (mine !== searches) return;

  card.ariaBusy = false;
  if (reply.steps) showLastLookup(reply.steps, took);
  show("answer", reply.records ? found(kind, reply, title) : failed(reply, blocked.length), reply.attacked && underAttack(),
    reply.steps && effort(reply, took), shownIn(reply) && recordList(shownIn(reply), { blockable: !title }));
  showPaths(reply.steps ?? []);
}

// shownIn returns a reply's records, settled or not, if it has any to show.
const shownIn = ({ records, unconfirmed }) => records ?? (unconfirmed?.length ? unconfirmed : undefined);

const lookUp = (kind, key) =>
  ask(`v1/${kind}/${encodeURIComponent(key)}?explain=true&online=true`).catch(() => ({ type: "", detail: "the node did not answer" }));

function found(kind, { records, next }, title) {
  const providers = `${count(records.length, "peer")} ${records.length === 1 ? "has" : "have"} it`;
  return el("h3", title ?? (kind === "peers" ? "Found that peer" : next ? `At least ${providers}` : providers));
}

function failed(problem, blocked) {
  if (problemOf(problem) === "not-found" && blocked > 0) {
    return [el("h3", "Nobody has it, unless a blocked owner does"), el("p.quiet", `The records of ${count(blocked, "blocked owner")} are left out.`)];
  }
  if (problemOf(problem) === "not-found") return el("h3", "Nobody has a live record of that");
  if (problemOf(problem) === "invalid") return [el("h3", "That is not a key"), el("p.quiet", sentence(problem.detail.replace(/^.*?: /, "")))];
  if (shownIn(problem)) {
    const why = `${sentence(problem.detail)} These records are signed and live, but there may be newer ones or more.`;
    return [el("h3", count(problem.unconfirmed.length, "unconfirmed record")), el("p.quiet", why)];
  }
  return [el("h3", "No answer"), el("p.quiet", [problem.detail, problem.hint].filter(Boolean).map(sentence).join(" "))];
}

const underAttack = () => el("p.alarm", "This key is under attack: fake peers crowd around it, so the lookup had to ask more widely.");

function effort({ records, steps, cost }, took) {
  const paths = new Set(steps.map((s) => s.path)).size;
  const asked = count(steps.length, "question") + (paths > 1 ? ` over ${count(paths, "path")}` : "");
  return el("p.quiet", `${records ? "Found in" : "It took"} ${wait(took)}, asking ${asked}, for ${size(cost.bytes)}. That was at ${new Date().toLocaleTimeString("en-GB")}.`);
}

function choose(kind) {
  form.elements.kind.value = kind;
  form.elements.key.placeholder = kind === "peers" ? "Peer key" : "Hash, CID or magnet";
}

form.addEventListener("change", () => choose(form.elements.kind.value));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  search(form.elements.kind.value, form.elements.key.value.trim());
});
document.addEventListener("click", (event) => {
  const { kind, key } = event.target.dataset;
  if (!key) return;
  choose(kind);
  form.elements.key.value = key;
  form.requestSubmit();
  card.scrollIntoView({ block: "nearest" });
});
