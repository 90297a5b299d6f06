// Withdrawing keys, and undoing that. How far a withdrawal has come is for the node to say.

import { say } from "./actions.js";
import { batchSize, inParts, stateOf, tell } from "./api.js";
import { count, el, number, show } from "./show.js";

// The node forgets an offer as it is withdrawn. So the tab keeps each by key, with its name and when it ends, if it does.
const former = new Map(JSON.parse(sessionStorage.getItem("withdrawn")));

function store() {
  try {
    sessionStorage.setItem("withdrawn", JSON.stringify([...former]));
  } catch {
    sessionStorage.removeItem("withdrawn"); // They are too many, and can be undone until the next reload.
  }
}

// remember takes publications that are about to be withdrawn, or just have been. Only the user's own offer can be made
// again. What a program has announced must come back by its word, since the node may not show its address otherwise.
export function remember(publications) {
  for (const { key, name, offer, withdrawn } of publications) {
    if (offer) former.set(key, { name, offer, ends: offer.renew ? undefined : Date.now() + 1000 * offer.ttl_seconds });
    else if (!withdrawn) former.delete(key);
  }
  store();
}

export const canUndo = (key) => former.has(key) && !(former.get(key).ends < Date.now() + 1000);

// withdraw returns whether a program had announced any of the keys.
export async function withdraw(keys) {
  let [done, wasAnnounced] = [0, false];
  for (const some of inParts(keys, batchSize)) {
    if (done > 0) say("library-said", el("p.quiet", `${number(done)} so far. Keep this tab open.`));
    const before = [...(await stateOf(some)).values()];
    remember(before);
    await tell("POST", "v1/batch", { keys: some, withdraw: true }).catch((error) => {
      if (done > 0) error.hint = `only the first ${number(done)} were withdrawn`;
      throw error;
    });
    done += some.length;
    wasAnnounced ||= before.some((p) => p.announced);
  }
  return wasAnnounced;
}

// undo offers keys again as they were, unless the user has done so since. It returns those that it has offered.
export async function undo(keys) {
  const restored = [];
  for (const some of inParts(keys.filter(canUndo), batchSize / 10)) {
    const now = await stateOf(some);
    const gone = some.filter((key) => !now.get(key)?.offer);
    const names = gone.filter((key) => !now.get(key)?.name && former.get(key).name).map((key) => [key, former.get(key).name]);
    if (names.length > 0) await tell("POST", "v1/names", { names: Object.fromEntries(names) });
    for (const [offer, alike] of Map.groupBy(gone, (key) => JSON.stringify(offerFor(key)))) {
      await tell("POST", "v1/batch", { keys: alike, ...JSON.parse(offer) });
      restored.push(...alike);
    }
  }
  return restored;
}

function offerFor(key) {
  const { offer, ends } = former.get(key);
  return ends ? { ...offer, ttl_seconds: Math.max(Math.floor((ends - Date.now()) / 1000), 1) } : offer;
}

// showWithdrawals says how many the node has yet to save, and returns the first few.
export async function showWithdrawals(status, limit) {
  const { publications = [], total = 0 } = status.queued > 0 ? await tell("GET", `v1/withdrawing?limit=${limit}`) : {};
  const inEffect = status.ports_needed > 0 && publications.every((p) => p.findable);
  show("leaving", total > 0 && el("p", `Not saved yet: ${count(total, "withdrawal")}. Keep the node on`,
    inEffect ? ", and it saves that once there are enough open ports. Members see it already." : ", or others may still find what you have withdrawn."));
  return publications;
}
