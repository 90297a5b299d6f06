// The page asks for the node's status while it is in view, and shows it.

import { reviewMessages } from "./actions.js";
import { ask, hasToken, problemOf, setClock, useToken } from "./api.js";
import { showCost, showFacts, showHealth, showHeld } from "./cards.js";
import { followRows, refreshLibrary, showProgress } from "./library.js";
import { refreshMembers } from "./members.js";
import { testOnce } from "./search.js";
import { refreshSettings } from "./settings.js";
import "./share.js";
import { el, show } from "./show.js";

const statusPeriod = 2000;
// A node that takes longer than this over its status is not shown as well.
const statusSeconds = 5;
// A list costs the node a pass over all its records, so lists are asked for
// less often: this soon if their lengths have changed, and else this late.
const listsSoon = 5000;
const listsLate = 60_000;

const node = document.getElementById("node");
const unlock = document.getElementById("unlock");
let lists = { at: -Infinity };
let roll = { at: -Infinity };
let timer;

async function refresh() {
  clearTimeout(timer);
  if (document.hidden) return;
  try {
    const asked = performance.now();
    await showNode(await ask("v1/status", statusSeconds), asked);
  } catch {
    showTrouble({
      level: "problem",
      title: "The node does not answer",
      detail: "It has stopped, or cannot be reached from here. This page keeps trying.",
      fix: "Start it again with “lanternway node”, or “systemctl start lanternway” if it is a service.",
    });
  }
  clearTimeout(timer);
  if (unlock.hidden) timer = setTimeout(refresh, statusPeriod);
}

async function showNode(status, asked) {
  unlock.hidden = problemOf(status) !== "token";
  if (!unlock.hidden) {
    const title = hasToken() ? "That is not the token" : "This node needs its token";
    return showTrouble({ level: "note", title, detail: "You are on another machine than the node. The token is in the token file there." });
  }
  if (problemOf(status)) {
    return showTrouble({ level: "note", title: "Waiting for the node", detail: `It says that ${status.detail}: ${status.hint}.` });
  }

  setClock(status.time);
  showDiagnosis(status.diagnosis);
  showFacts(status);
  showHealth(status);
  showCost(status);
  showProgress(status);
  node.hidden = false;
  node.classList.remove("stale");
  testOnce(status);

  // If these fail, the next status says why.
  await Promise.all([followRows(status), reviewMessages(status, asked)]).catch(() => {});
  await refreshLists(status);
}

async function refreshLists(status) {
  const lengths = [status.published, status.unsaved, status.held, status.refusals?.map((r) => r.keys)].join();
  const isDue = performance.now() - lists.at >= (lengths === lists.lengths ? listsLate : listsSoon);
  if (isDue) lists = { lengths, at: performance.now() };
  // A member that is off takes seconds to show that, which must not hold up the status.
  const company = [status.role, status.behind_routers, status.contacts < 100 && status.contacts].join();
  if (performance.now() - roll.at >= (company === roll.company ? listsLate : listsSoon)) {
    roll = { company, at: performance.now() };
    refreshMembers().catch(() => {});
  }
  await Promise.all([refreshSettings(status), ...(isDue ? [ask("v1/held?limit=4").then(showHeld), refreshLibrary()] : [])]);
}

function showTrouble(finding) {
  showDiagnosis([finding]);
  show("progress");
  lists = { at: -Infinity };
  node.classList.add("stale");
}

function showDiagnosis(findings) {
  document.title = `${findings[0].title} · Lanternway`;
  show("diagnosis", findings.map((f, i) =>
    el(`div.finding.${f.level}`,
      el(i === 0 ? "h1" : "h2", f.title),
      el("p", f.detail),
      f.fix && el("p.fix", el("strong", "What to do. "), f.fix))));
}

unlock.addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(unlock.elements.token.value.trim());
  unlock.reset();
  refresh();
});
document.addEventListener("changed", () => {
  lists = { at: -Infinity };
  refresh();
});
document.addEventListener("visibilitychange", refresh);
refresh();
