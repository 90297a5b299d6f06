// Sharing files, folders and links. The node reads them to find their keys, and keeps only those and the names.

import { act, onSubmit } from "./actions.js";
import { tell } from "./api.js";
import { count, el, number, sentence, show } from "./show.js";

// One request has at most so many files and, unless it is one file, bytes. Closing the tab loses no more work than that.
const filesAtOnce = 100;
const bytesAtOnce = 256e6;
const faultsShown = 5;

const form = document.getElementById("share");
let running = 0;

// share takes things that each have a name, and a file or a link.
async function share(things) {
  const job = { addresses: addressesIn(form.elements.address.value), shared: 0, kept: 0, twins: 0, seen: new Set(), faults: [] };
  running++;
  try {
    for (const part of partsOf(things)) {
      const done = job.shared + job.kept + job.twins + job.faults.length;
      show("share-said", el("progress", { value: done, max: things.length }),
        el("p.quiet", `Reading ${number(done + 1)} of ${number(things.length)}. Keep this tab open.`));
      await handOver(part, job);
    }
  } catch (error) {
    if (job.shared === 0) throw error;
    job.faults.unshift(`the rest were not taken: ${error.message}`);
  } finally {
    running--;
  }
  return report(job);
}

// A bare port is one at this machine's public address.
function addressesOf(word) {
  if (!/^\d+$/.test(word)) return word;
  if (word < 1 || word > 65535) throw new Error("a port must be between 1 and 65535");
  return [`/ip4/0.0.0.0/tcp/${word}`, `/ip6/::/tcp/${word}`];
}

const addressesIn = (text) => text.split(/\s+/).filter(Boolean).flatMap(addressesOf);

function* partsOf(things) {
  let part = [];
  let bytes = 0;
  for (const thing of things) {
    const size = thing.file?.size ?? 0;
    const isTooLarge = part.length > 0 && bytes + size > bytesAtOnce;
    if (part.length === filesAtOnce || isTooLarge) {
      yield part;
      [part, bytes] = [[], 0];
    }
    part.push(thing);
    bytes += size;
  }
  if (part.length > 0) yield part;
}

async function handOver(part, job) {
  const all = await itemsIn(part, job);
  const names = all.flatMap(({ keys, name }) => (name ? keys.map((key) => [key, name]) : []));
  // The names go first, so that no key is published without one if the node stops in between.
  if (names.length > 0) await tell("POST", "v1/names", { names: Object.fromEntries(names) });
  const items = job.addresses.length > 0 ? all : await withoutStanding(all);
  job.kept += all.length - items.length;
  if (items.length > 0) await tell("POST", "v1/batch", { keys: items.flatMap((item) => item.keys), addresses: job.addresses });
  job.shared += items.length;
}

// itemsIn returns the keys and the name of each thing that can be shared.
async function itemsIn(part, job) {
  const items = [];
  for (const [i, item] of (await meaningsOf(part)).entries()) {
    if (item.error) {
      job.faults.push(item.error.replace(/^invalid request: /, ""));
    } else if (item.private) {
      job.faults.push(`${part[i].name} is a private torrent, and only its own tracker may hear of it`);
    } else if (job.seen.has(item.keys.join())) {
      job.twins++;
    } else {
      job.seen.add(item.keys.join());
      items.push({ keys: item.keys, name: item.name ?? part[i].name });
    }
  }
  return items;
}

// withoutStanding leaves out what the node keeps publishing already. An offer with no address would take its own away.
async function withoutStanding(items) {
  if (items.length === 0) return items;
  const { publications } = await tell("POST", "v1/batch/progress", { keys: items.flatMap((item) => item.keys) });
  const standing = new Set(publications.filter((p) => p.renew && !p.withdrawn).map((p) => p.key));
  return items.filter((item) => !item.keys.every((key) => standing.has(key)));
}

async function meaningsOf(part) {
  const body = new FormData();
  for (const { file, link } of part) body.append(file ? "file" : "link", file ?? link);
  try {
    return (await tell("POST", "v1/keys", body)).items;
  } catch {
    // A file that cannot be read fails the whole request, just as a node that has stopped does.
    await tell("GET", "v1/status");
    if (part.length === 1) return [{ error: `${part[0].name ?? part[0].link} cannot be read` }];
    const items = [];
    for (const thing of part) items.push(...(await meaningsOf([thing])));
    return items;
  }
}

function report({ addresses, shared, kept, twins, faults }) {
  const unshown = faults.length - faultsShown;
  return [
    el("p", shared > 0 ? `Added ${count(shared, "item")} to your library.` : "Nothing was added."),
    shared > 0 && addresses.length === 0 && el("p.quiet", "Others can see that you have it, but not where to fetch it."),
    kept > 0 && el("p.quiet", `Your library has ${count(kept, "item")} already, with the same address as before.`),
    twins > 0 && el("p.quiet", `Left out ${count(twins, "file")} with the same content as another.`),
    ...faults.slice(0, faultsShown).map((fault) => el("p.alarm", `${fault}.`)),
    unshown > 0 && el("p.alarm", sentence(`${number(unshown)} more were left out`)),
  ];
}

// As for the command, a folder's hidden files and folders are left out, such as .git and .ssh.
const isHidden = (file) => file.webkitRelativePath.includes("/.");

onSubmit("share", ({ link }) => share([{ link: link.value }]));
for (const picker of [form.elements.files, form.elements.folder]) {
  picker.addEventListener("change", () => {
    const files = [...picker.files].filter((file) => !isHidden(file));
    picker.value = "";
    act("share-said", picker, () => share(files.map((file) => ({ file, name: file.webkitRelativePath || file.name }))));
  });
}
addEventListener("beforeunload", (event) => running > 0 && event.preventDefault());
