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
  const job = { addresses: addressesIn(form.elements.address.value), shared: 0, faults: [] };
  running++;
  try {
    for (const part of partsOf(things)) {
      const done = job.shared + job.faults.length;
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
const addressesIn = (text) =>
  text.split(/\s+/).filter(Boolean).flatMap((word) => (/^\d+$/.test(word) ? [`/ip4/0.0.0.0/tcp/${word}`, `/ip6/::/tcp/${word}`] : word));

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
  const names = {};
  let taken = 0;
  for (const [i, item] of (await meaningsOf(part)).entries()) {
    if (item.error) {
      job.faults.push(item.error);
    } else if (item.private) {
      job.faults.push(`${part[i].name} is a private torrent, and only its own tracker may hear of it`);
    } else {
      for (const key of item.keys) names[key] = item.name ?? part[i].name;
      taken++;
    }
  }
  if (taken === 0) return;
  await tell("POST", "v1/batch", { keys: Object.keys(names), addresses: job.addresses });
  job.shared += taken;
  const named = Object.entries(names).filter(([, name]) => name);
  if (named.length > 0) await tell("POST", "v1/names", { names: Object.fromEntries(named) });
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

function report({ addresses, shared, faults }) {
  const unshown = faults.length - faultsShown;
  return [
    el("p", shared > 0 ? `Added ${count(shared, "item")} to your library.` : "Nothing was added."),
    shared > 0 && addresses.length === 0 && el("p.quiet", "Others can see that you have it, but not where to fetch it."),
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
