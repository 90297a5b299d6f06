// Inviting, attaching a client, blocking, and the upload cap.

import { actionButton, following, onPress, onSubmit, say } from "./actions.js";
import { ask, tell } from "./api.js";
import { blockButton } from "./cards.js";
import { count, el, number, sentence, short, show } from "./show.js";

onSubmit("invite", async ({ host }) => {
  say("copy-said");
  const { link, peers, warnings = [] } = await tell("GET", `v1/invitation?host=${encodeURIComponent(host.value.trim())}`);
  const message = (status) => [
    el("code.link", link),
    el("p.small.pager", "They join with “lanternway node LINK”.", navigator.clipboard && actionButton("copy", link, "Copy")),
    peers.length === 0 && el("p.alarm", "No member had answered, so the link names only the network’s bootstrap peers."),
    peers.length > 0 && status.diagnosis[0].code === "no-peers" && el("p.alarm", "No member answers at the moment, so the link may not work."),
    warnings.map((warning) => el("p.alarm", sentence(warning))),
  ];
  return following(message(await tell("GET", "v1/status")), message);
});
onPress("copy", "copy-said", async (link) => {
  await navigator.clipboard.writeText(link);
  return el("p.quiet", "Copied.");
});

// whileTrue makes a message of some words, which goes once a test of the node's status fails.
const whileTrue = (words, holds) => following(el("p", words), async (status) => (await holds(status)) && el("p", words));

onSubmit("cap", async ({ rate }) => {
  const { bytes } = await tell("PUT", "v1/upload-cap", { bytes: 1000 * rate.valueAsNumber });
  return whileTrue(bytes ? `The cap is now ${number(bytes / 1000)} kB/s.` : "There is no cap now.", (s) => s.upload_cap_bytes === bytes);
});

const setBlocked = (method, owner) => tell(method, `v1/blocked/${encodeURIComponent(owner.trim())}`);
const isBlocked = async (peer) => (await tell("GET", "v1/blocked")).peers.includes(peer);

async function block(owner) {
  const { peer } = await setBlocked("PUT", owner);
  return whileTrue(`Blocked ${short(peer)}. Its records are left out of all that this node finds.`, () => isBlocked(peer));
}

onSubmit("block", ({ owner }) => block(owner.value));
onPress("block", "answer-said", block);
onPress("unblock", "block-said", async (owner) => {
  const { peer } = await setBlocked("DELETE", owner);
  return whileTrue(`Unblocked ${short(peer)}.`, async () => !(await isBlocked(peer)));
});

// blockedRows has the owners that the list has shown, in order. One that is unblocked keeps its place.
const blockedRows = new Set();

function showBlocked(peers) {
  for (const peer of peers) blockedRows.add(peer);
  const blocked = new Set(peers);
  show("blocked", [...blockedRows].map((peer) =>
    el("li", el("code", peer), blocked.has(peer) ? actionButton("unblock", peer, "Unblock") : el("span.quiet", "unblocked"))));
  for (const place of document.querySelectorAll("[data-owner]")) {
    const { owner } = place.dataset;
    const now = blocked.has(owner) ? el("span.quiet", "blocked") : blockButton(owner);
    if (now.nodeName !== place.firstChild.nodeName) place.replaceChildren(now);
  }
}

const setFollowed = (method, name) => tell(method, `v1/followed/${encodeURIComponent(name.trim())}`);

// The list's row says what has come of either.
onSubmit("follow", async ({ list }) => {
  await setFollowed("PUT", list.value);
  list.value = "";
});
onPress("unfollow", "follow-said", async (name) => {
  await setFollowed("DELETE", name);
});

function showFollowed(lists) {
  show("followed", lists.map((l) =>
    el("li", el("code", { title: l.owner }, `${short(l.owner)}/${l.label}`), actionButton("unfollow", `${l.owner}/${l.label}`, "Stop"),
      el("div.quiet", l.updated ? `${count(l.count, "owner")} blocked` : "not read yet", l.error && el("p.alarm", sentence(l.error))))));
}

// A client with thousands of torrents takes a call for each.
const attachSeconds = 3600;

onSubmit("attach", async ({ client, url, user, password }, button) => {
  const undo = button.name === "undo";
  const r = await tell("POST", "v1/attach", { client: client.value, url: url.value.trim(), user: user.value, password: password.value, undo }, attachSeconds);
  password.value = "";
  return [
    el("p", undo ? `Took the tracker off ${count(r.changed, "torrent")}.` : `Added the tracker to ${count(r.changed, "torrent")}; ${number(r.unchanged)} had it already.`),
    r.private > 0 && el("p.quiet", `Left alone ${count(r.private, "private torrent")}.`),
    r.cleared > 0 && el("p.quiet", `Took the tracker off ${count(r.cleared, "private torrent")} that had got it before that was known.`),
    r.waiting + r.unread > 0 && el("p.quiet", `Attach it again for ${count(r.waiting + r.unread, "magnet link")}, when the metadata has come.`),
    r.needs_restart && el("p.alarm", "Restart the client, which is still busy with the tracker’s old address. Then attach it again, to see that it is published."),
    r.tried > 0 && el(r.published > 0 ? "p" : "p.alarm", `Published ${number(r.published)} of ${r.tried < r.running ? "the first " : ""}${count(r.tried, "running torrent")} while attaching.`),
    r.obstacle && el("p.alarm", `The client did not announce them all. ${r.obstacle}`),
    r.paused + r.queued > 0 && el("p.quiet", `A torrent is published only while it runs, and ${number(r.paused + r.queued)} did not.`),
    r.failed && el("div.faults", r.failed.map(({ name, reason }) => el("p.alarm", `${name} was not changed: ${reason}.`))),
  ];
});

onPress("confirm", "attach-said", async (word) => {
  const { program } = JSON.parse(word);
  await tell("POST", "v1/programs", JSON.parse(word));
  const isPublished = async () => (await tell("GET", "v1/programs")).programs.every((p) => p.name !== program || p.standing !== "withheld");
  return whileTrue("It is published for as long as the node is there.", isPublished);
});

export async function refreshSettings(status) {
  const [{ peers = [] }, { programs = [] }, { lists = [] }] = await Promise.all([ask("v1/blocked"), ask("v1/programs"), ask("v1/followed")]);
  const addresses = status.addresses.map((address) => address.split("/")[2]);
  showBlocked(peers);
  showFollowed(lists);
  show("programs", programs.map((p) =>
    el("li", el("span", p.name), el("span.quiet", `${count(p.keys, "key")}, ${p.standing}`), p.standing === "withheld" && withheld(p, addresses))));
}

function withheld({ name, reason, fix }, addresses) {
  const word = JSON.stringify({ program: name, addresses });
  return el("div", el("p.alarm", sentence(reason)), el("p.quiet", `To publish, ${fix}.`),
    addresses.length > 0 && actionButton("confirm", word, `Let every member see that its files are at ${addresses.join(" and ")}`));
}
