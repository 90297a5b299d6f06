// Withdrawals, from when the node takes them until they are saved.

import { tell } from "./api.js";
import { count, el, number, show } from "./show.js";

export const batchSize = 1000;

// leaving has the keys whose withdrawals this page has asked for, and has not seen saved.
const leaving = new Set();

export const isLeaving = (key) => leaving.has(key);

export async function withdraw(keys) {
  for (let done = 0; done < keys.length; done += batchSize) {
    if (done > 0) show("library-said", el("p.quiet", `${number(done)} so far. Keep this tab open.`));
    const some = keys.slice(done, done + batchSize);
    await tell("POST", "v1/batch", { keys: some, withdraw: true });
    for (const key of some) leaving.add(key);
  }
}

// followWithdrawals says how many are still waiting, and returns whether the last has just been saved.
export async function followWithdrawals(status) {
  if (leaving.size === 0) return false;
  const keys = [...leaving].slice(0, batchSize);
  const { publications } = await tell("POST", "v1/batch/progress", { keys });
  const waiting = publications.filter((p) => p.withdrawn && !p.saved);
  for (const key of keys) leaving.delete(key);
  for (const p of waiting) leaving.add(p.key);
  const inEffect = status.ports_needed > 0 && waiting.every((p) => p.findable);
  show("leaving", leaving.size > 0 && el("p", `Not saved yet: ${count(leaving.size, "withdrawal")}. Keep the node on`,
    inEffect ? ", and it saves that once there are enough open ports. Members see it already." : ", or others may still find what you have withdrawn."));
  return leaving.size === 0;
}
