// Inviting, attaching a client, blocking, and the upload cap.

import { actionButton, onPress, onSubmit } from "./actions.js";
import { ask, tell } from "./api.js";
import { count, el, number, sentence, short, show } from "./show.js";

onSubmit("invite", async ({ host }) => {
  const { link, peers } = await tell("GET", `v1/invitation?host=${encodeURIComponent(host.value.trim())}`);
  const isCutOff = (await tell("GET", "v1/status")).diagnosis[0].code === "no-peers";
  return [
    el("code.link", link),
    el("p.small.pager", "They join with “lanternway node LINK”.", navigator.clipboard && actionButton("copy", link, "Copy")),
    peers.length === 0 && el("p.alarm", "No member has answered, so the link names only the network’s bootstrap peers."),
    peers.length > 0 && isCutOff && el("p.alarm", "No member answers at the moment, so the link may not work."),
  ];
});
onPress("copy", "copy-said", async (link) => {
  await navigator.clipboard.writeText(link);
  return el("p.quiet", "Copied.");
});

// toldCap is the cap that the page has last said it has set.
let toldCap;

// followCap takes that back once the cap is another. The first status after a change may have been asked for before it.
export function followCap({ upload_cap_bytes: bytes = 0 }) {
  if (toldCap?.seen && toldCap.bytes !== bytes) {
    toldCap = undefined;
    show("cap-said");
  } else if (toldCap) toldCap.seen = true;
}

onSubmit("cap", async ({ rate }) => {
  const { bytes } = await tell("PUT", "v1/upload-cap", { bytes: 1000 * rate.valueAsNumber });
  toldCap = { bytes };
  return el("p", bytes ? `The cap is now ${number(bytes / 1000)} kB/s.` : "There is no cap now.");
});

const setBlocked = (method, owner) => tell(method, `v1/blocked/${encodeURIComponent(owner.trim())}`);

async function block(owner) {
  const { peer } = await setBlocked("PUT", owner);
  return el("p", `Blocked ${short(peer)}. Its records are left out of all that this node finds.`);
}

onSubmit("block", ({ owner }) => block(owner.value));
onPress("block", "answer-said", async (owner) => {
  const said = await block(owner);
  for (const button of document.querySelectorAll(`[data-block="${owner}"]`)) button.replaceWith(el("span.quiet", "blocked"));
  return said;
});
onPress("unblock", "block-said", async (owner) => el("p", `Unblocked ${short((await setBlocked("DELETE", owner)).peer)}.`));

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
  ];
});

onPress("confirm", "attach-said", async (word) => {
  await tell("POST", "v1/programs", JSON.parse(word));
  return el("p", "It is published for as long as the node is there.");
});

export async function refreshSettings(status) {
  const [{ peers = [] }, { programs = [] }] = await Promise.all([ask("v1/blocked"), ask("v1/programs")]);
  const addresses = status.addresses.map((address) => address.split("/")[2]);
  show("blocked", peers.map((peer) => el("li", el("code", peer), actionButton("unblock", peer, "Unblock"))));
  show("programs", programs.map((p) =>
    el("li", el("span", p.name), el("span.quiet", `${count(p.keys, "key")}, ${p.standing}`), p.standing === "withheld" && withheld(p, addresses))));
}

function withheld({ name, reason }, addresses) {
  const word = JSON.stringify({ program: name, addresses });
  return el("div", el("p.alarm", sentence(reason)),
    addresses.length > 0 && actionButton("confirm", word, `Let every member see that its files are at ${addresses.join(" and ")}`));
}
