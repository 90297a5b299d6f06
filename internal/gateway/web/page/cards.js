// What the page says about the node, one function for each place.

import { actionButton } from "./actions.js";
import { secondsUntil } from "./api.js";
import { count, el, fact, figure, hostPort, noun, number, sentence, short, show, size, span, sum, wait } from "./show.js";

// Joining is a burst, so a day's traffic is not guessed at before this many seconds.
const typicalAfter = 3600;
// It takes this many reachable members to save a record.
const quorum = 8;

export function showFacts(s) {
  show("network", s.network);
  show("version", s.version);
  show("facts",
    fact("Others see you at", s.addresses.map(hostPort).join(" and ") || "not known yet"),
    fact("Listening on", `UDP port ${s.listen.split("/").at(-1)}`),
    ...(s.mapping?.external ? [fact("Your router forwards", `${hostPort(s.mapping.external)}, by ${s.mapping.protocol}`)] : []),
    fact("Peer key", short(s.peer)),
    fact("Up for", span(s.uptime_seconds)));
}

export function showHealth(s) {
  if (s.ports_needed > 0) return showClub(s);
  // The size is an estimate, and more digits would only be noise.
  const peers = Math.max(s.network_size, s.contacts, 1);
  const rounded = peers.toLocaleString("en", { maximumSignificantDigits: 2, notation: peers < 1e6 ? "standard" : "compact", compactDisplay: "long" });
  show("health",
    s.role === "joining" || s.diagnosis[0].code === "no-peers" ? figure("No peers", "in reach") : figure(`About ${rounded}`, noun(peers, "reachable peer")),
    el("dl.rows",
      fact("Peers that you know", number(s.contacts)),
      fact("Bad packets turned away", number(sum(Object.values(s.dropped))))));
}

// showClub is for a community too small to save records. A reachable node then hears from every member, and the others
// only from the reachable ones.
function showClub(s) {
  const open = quorum - s.ports_needed;
  const hearsAll = s.role !== "client";
  const connected = open + (hearsAll ? s.behind_routers : 1);
  show("health",
    figure(hearsAll ? number(connected) : `At least ${connected}`, `${noun(connected, "member")} connected`),
    el("progress", { value: open, max: quorum, "aria-label": "Open ports" }),
    el("p.shares", `Records can be found. Saving them needs ${count(s.ports_needed, "more open port")}.`),
    el("dl.rows",
      fact("With an open port", number(open)),
      fact("Behind a router", hearsAll ? number(s.behind_routers) : "you, and any others")));
}

export function showLastLookup(steps, took) {
  const among = (...outcomes) => `${number(steps.filter((step) => outcomes.includes(step.outcome)).length)} of ${number(steps.length)}`;
  show("last-lookup",
    fact("Your last lookup took", wait(took)),
    fact("Peers in it that stayed silent", among("silent")),
    fact("Peers in it that were caught lying", among("lied", "impostor")));
}

export function showCost(s) {
  const sent = sum(Object.values(s.sent).map((t) => t.bytes));
  const all = sent + s.received.bytes;
  show("cost",
    s.uptime_seconds < typicalAfter
      ? figure(size(all), "of traffic so far")
      : figure(size((all / s.uptime_seconds) * 86400), "of traffic a day"),
    shares(s.sent, sent),
    el("dl.rows",
      fact("Sent and received", `${size(sent)} and ${size(s.received.bytes)}`),
      fact("Upload cap", s.upload_cap_bytes ? `${number(s.upload_cap_bytes / 1000)} kB/s` : "none"),
      fact("Memory", `about ${size(s.memory_bytes)}`),
      fact("Others’ records", size(s.held_bytes))));
}

const purposes = { lookup: "lookups", publish: "publishing", table: "upkeep", renewal: "renewals" };

// shares draws what the node has sent, by purpose.
function shares(byPurpose, total) {
  const parts = Object.entries(byPurpose).filter(([, t]) => t.bytes > total / 200).sort(([, a], [, b]) => b.bytes - a.bytes);
  const percent = (t) => Math.round((100 * t.bytes) / total);
  const segment = ([, t]) => {
    const part = el("span");
    part.style.flexGrow = percent(t);
    return part;
  };
  const label = ([purpose, t]) => el("li", el("i"), `${percent(t)}% ${purposes[purpose] ?? purpose}`);
  return [el("div.bar", parts.map(segment)), el("ul.shares", { "aria-label": "Sent for" }, parts.map(label))];
}

export function showHeld({ records, total }) {
  show("held",
    figure(number(total), noun(total, "record")),
    recordList(records),
    rest(total - records.length, "These are only addresses, never anyone’s content."));
}

export function recordList(records, { blockable } = {}) {
  const row = (r) =>
    el("li", lookUpButton("peers", r.owner), expiry(r), blockable && el("span", { "data-owner": r.owner }, blockButton(r.owner)),
      el("div.quiet", presence(r), reach(r), places(r)));
  return el("ul.rows.records", records.map(row));
}

export const blockButton = (owner) => actionButton("block", owner, "Block");

// places shows the addresses of web servers as links, and any others as they are. A stranger has written them, so
// only http and https become a link, whose text is where it leads. The server there is not told of this page.
export function places({ addresses, urls = [] }) {
  const links = urls.filter((url) => /^https?:\/\//.test(url));
  const others = addresses.filter((a) => !/\/tcp\/\d+\/(tls\/)?https?(\/http-path\/[^/]*)?$/.test(a));
  const link = (url) => el("code", el("a", { href: url, target: "_blank", rel: "noopener noreferrer nofollow" }, url));
  const isWhole = others.length + links.length >= addresses.length;
  return [...links.map(link), ...(isWhole ? others : addresses).map((a) => el("code", a))];
}

// presence says nothing of a record whose owner was not checked.
function presence({ online }) {
  if (online === undefined) return [];
  return el(online ? "span.presence.online" : "span.presence", online ? "online" : online === false ? "offline" : "may be offline");
}

function reach(r) {
  if (r.reach === "unreachable") return el("span.presence.alarm", sentence(`cannot be reached: ${r.advice}`));
  return r.reach === "introduction" && el("span.presence", "behind a router, reached by introduction");
}

function rest(more, remark) {
  const words = [more > 0 && `And ${count(more, "other")}.`, remark].filter(Boolean).join(" ");
  return words && el("p.small", words);
}

// lookUpButton is a key that search.js looks up when it is pressed.
export function lookUpButton(kind, key) {
  return el("button", { "data-kind": kind, "data-key": key, title: `Look up ${key}` }, key.length > 20 ? `${short(key)}…${key.slice(-6)}` : key);
}

export function expiry({ expires }, verb = "expires in") {
  const left = secondsUntil(expires);
  return el("time.quiet", { datetime: expires, title: new Date(expires).toLocaleString() }, left > 0 ? `${verb} ${span(left)}` : "expired");
}
