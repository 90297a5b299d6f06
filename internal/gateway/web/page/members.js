// The members that the node knows, a few at a time, since each that is shown is asked for its release.

import { actionButton, onPress } from "./actions.js";
import { ask, secondsUntil } from "./api.js";
import { lookUpButton } from "./cards.js";
import { count, el, hostPort, number, show, span } from "./show.js";

const pageSize = 10;
// cursors has that of each page up to the one that is shown.
const cursors = [""];
let turn = 0;

export async function refreshMembers() {
  const mine = ++turn;
  const { members, total, next } = await ask(`v1/members?limit=${pageSize}&cursor=${cursors.at(-1)}`);
  if (!members || mine !== turn) return;
  const first = (cursors.length - 1) * pageSize;
  const isWhole = first === 0 && !next;
  show("members",
    el("ul.rows.records", members.map(row)),
    el("p.small.pager",
      isWhole ? `${count(total, "member")}.` : `${number(first + 1)} to ${number(first + members.length)} of ${number(total)}.`,
      first > 0 && actionButton("members", "back", "Back"),
      next && actionButton("members", next, "Next")));
}

function row(m) {
  const where = m.addresses.map(hostPort).join(" and ") || (m.self ? "no stranger reaches it" : m.last_heard && "behind a router");
  return el("li", lookUpButton("peers", m.peer), el(m.awaited ? "span.alarm" : "span.quiet", heard(m), m.awaited && ", awaited"),
    el("div.quiet", el("code.release", m.release ?? "release not known"), where && el("code", where)));
}

function heard(m) {
  if (m.self) return "this node";
  if (m.answers) return "answers";
  return m.last_heard ? `heard ${span(-secondsUntil(m.last_heard))} ago` : "never heard";
}

onPress("members", "members-said", async (cursor) => {
  if (cursor !== "back") cursors.push(cursor);
  else if (cursors.length > 1) cursors.pop();
  await refreshMembers();
});
