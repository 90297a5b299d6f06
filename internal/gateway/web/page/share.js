// Sharing files, folders and lists. The node reads them to find their keys, and keeps only those and the names.

import { act, following, onSubmit, say } from "./actions.js";
import { inParts, stateOf, tell } from "./api.js";
import { showShared } from "./library.js";
import { count, el, keepingPlace, number } from "./show.js";

// One request has at most so many files and, unless it is one file, bytes. Closing the tab loses no more work than that.
const filesAtOnce = 100;
const bytesAtOnce = 256e6;
const faultsShown = 1000;

const form = document.getElementById("share");
const { address: addressBox, link: listBox } = form.elements;
let running = 0;

// share takes so many things, which read gives a part at a time. Each has keys and a name, or an error, and a label.
async function share(total, read, noun) {
  const served = addressBox.value.trim();
  const job = {
    served, noun, total, addresses: addressesIn(served), seen: new Set(),
    done: 0, added: 0, changed: 0, kept: 0, twins: 0, faults: [], remarks: [], sample: [],
  };
  // An address is for one share. It comes back only if that has come to nothing.
  addressBox.value = "";
  running++;
  try {
    showHowFar(job);
    for await (const part of read) {
      job.done += part.length;
      await handOver(usable(part, job), job);
      showHowFar(job);
    }
  } catch (error) {
    if (job.added + job.changed === 0) throw error;
    job.faults.unshift(`The rest were not taken: ${error.message}`);
  } finally {
    running--;
    if (job.added + job.changed === 0) addressBox.value ||= served;
  }
  await showShared(job.sample).catch(() => {}); // The page is about to say that the node has stopped.
  return job;
}

function showHowFar({ done, total }) {
  say("share-said", [el("progress", { value: done, max: total }),
    el("p.quiet", `Reading ${number(Math.min(done + 1, total))} of ${number(total)}. Keep this tab open.`)]);
}

// A bare port is one at this machine's public address.
function addressesOf(word) {
  if (!/^\d+$/.test(word)) return word;
  if (word < 1 || word > 65535) throw new Error("a port must be between 1 and 65535");
  return [`/ip4/0.0.0.0/tcp/${word}`, `/ip6/::/tcp/${word}`];
}

const addressesIn = (text) => text.split(/\s+/).filter(Boolean).flatMap(addressesOf);
const namesAFile = (address) => /^https?:\/\/[^/]+\/.*[^/]$/i.test(address);

// usable returns those items that can be shared, and notes why the others cannot.
function usable(items, job) {
  const good = [];
  for (const item of items) {
    if (item.error) {
      (item.passed_over ? job.remarks : job.faults).push(item.error.replace("invalid request: ", ""));
    } else if (item.private) {
      job.faults.push(`${item.label} is a private torrent, and only its own tracker may hear of it`);
    } else if (job.seen.has(item.keys.join())) {
      job.twins++;
    } else {
      job.seen.add(item.keys.join());
      good.push(item);
    }
  }
  if (job.addresses.some(namesAFile) && (job.seen.size > 1 || job.done < job.total)) {
    throw Object.assign(new Error("that URL is one file’s, and these are several"), { hint: "share them one at a time, or use “lanternway share”, which gives each its own" });
  }
  return good;
}

async function handOver(items, job) {
  const before = await stateOf(items.flatMap((item) => item.keys));
  const offerOf = (key) => before.get(key)?.offer;
  const isOffered = (item) => item.keys.every((key) => offerOf(key)?.renew);
  const isKept = (item) => isOffered(item) && job.addresses.length === 0;
  const fresh = items.filter((item) => !isKept(item));
  // A new key is named first, so that none is published without a name if the node stops in between. Any other is
  // renamed only once its offer has been taken.
  const isNew = (key) => !before.has(key) || (before.get(key).withdrawn && !before.get(key).name);
  await name(fresh, isNew);
  // An offer with no address would take away the one that a key has.
  const addressesFor = (key) => (job.addresses.length > 0 ? job.addresses : (offerOf(key)?.addresses ?? []));
  for (const [addresses, keys] of Map.groupBy(fresh.flatMap((item) => item.keys), (key) => JSON.stringify(addressesFor(key)))) {
    await tell("POST", "v1/batch", { keys, addresses: JSON.parse(addresses) });
    job.isBare ||= addresses === "[]" && keys.some((key) => !before.get(key)?.announced);
  }
  for (const item of items) job[isKept(item) ? "kept" : isOffered(item) ? "changed" : "added"]++;
  job.sample = [...job.sample, ...items.flatMap((item) => item.keys)].slice(0, filesAtOnce);
  await name(fresh, (key) => !isNew(key));
  await name(items.filter(isKept), (key) => !before.get(key).name);
}

async function name(items, isDue) {
  const names = items.flatMap(({ keys, name }) => (name ? keys.filter(isDue).map((key) => [key, name]) : []));
  if (names.length > 0) await tell("POST", "v1/names", { names: Object.fromEntries(names) });
}

function report({ served, noun, added, changed, kept, twins, isBare, faults, remarks }, hidden) {
  const unshown = faults.length - faultsShown;
  const [remark, ...like] = remarks;
  return [
    (added > 0 || changed === 0) && el("p", added > 0 ? [`Added ${count(added, "item")} to your library`, served && `, served at ${served}`, "."] : "Nothing was added."),
    changed > 0 && el("p", `Gave the address ${served} to ${count(changed, "item")} that your library had already.`),
    isBare && el("p.quiet", "Without an address, others see that you have it, but not where to fetch it."),
    kept > 0 && el("p.quiet", `Your library has ${count(kept, "item")} already, with the same address as before.`),
    twins > 0 && el("p.quiet", `Left out ${count(twins, noun)} with the same content as another.`),
    hidden > 0 && el("p.quiet", `Left out ${count(hidden, "hidden file")}.`),
    remark && el("p.quiet", `Passed over: ${remark}`, like.length > 0 && `, and ${number(like.length)} more like it`, "."),
    faults.length > 0 && el("div.faults", faults.slice(0, faultsShown).map((fault) => el("p.alarm", `${fault}.`)),
      unshown > 0 && el("p.alarm", `${number(unshown)} more were left out.`)),
  ];
}

// The report goes once any of what it tells of has been withdrawn.
function reportOn(job, hidden) {
  const stands = async () => [...(await stateOf(job.sample)).values()].every((p) => !p.withdrawn);
  return following(report(job, hidden), async () => (await stands()) && report(job, hidden));
}

function* partsOf(files) {
  let part = [];
  let bytes = 0;
  for (const file of files) {
    const isTooLarge = part.length > 0 && bytes + file.size > bytesAtOnce;
    if (part.length === filesAtOnce || isTooLarge) {
      yield part;
      [part, bytes] = [[], 0];
    }
    part.push(file);
    bytes += file.size;
  }
  if (part.length > 0) yield part;
}

const pathOf = (file) => file.webkitRelativePath || file.name;

async function itemsIn(files) {
  const body = new FormData();
  for (const file of files) body.append("file", file, pathOf(file));
  try {
    const { items } = await tell("POST", "v1/keys", body);
    return items.map((item, i) => ({ name: pathOf(files[i]), label: pathOf(files[i]), ...item }));
  } catch {
    // A file that cannot be read fails the whole request, just as a node that has stopped does.
    await tell("GET", "v1/status");
    if (files.length === 1) return [{ error: `${pathOf(files[0])} cannot be read` }];
    const items = [];
    for (const file of files) items.push(...(await itemsIn([file])));
    return items;
  }
}

async function* readFiles(files) {
  for (const part of partsOf(files)) yield await itemsIn(part);
}

// As for the command, a folder's hidden files and folders are left out, such as .git and .ssh.
const isHidden = (file) => file.webkitRelativePath.includes("/.");

for (const picker of [form.elements.files, form.elements.folder]) {
  picker.addEventListener("change", () => {
    const files = [...picker.files].filter((file) => !isHidden(file));
    const hidden = picker.files.length - files.length;
    picker.value = "";
    act("share-said", picker, async () => reportOn(await share(files.length, readFiles(files), "file"), hidden));
  });
}

onSubmit("share", async () => {
  const [text, body] = [listBox.value, new FormData()];
  body.append("list", text);
  const items = (await tell("POST", "v1/keys", body)).items.map(({ line, error, ...item }) => {
    const label = line ? `Line ${line}` : "An entry";
    return { ...item, label: item.name ?? label, error: error && (line && text.trim().includes("\n") ? `${label}: ${error}` : error) };
  });
  const job = await share(items.length, inParts(items, filesAtOnce), "link");
  // A list with faults stays, so that they can be mended.
  if (job.faults.length === 0 && job.sample.length > 0 && listBox.value === text) keepingPlace(() => (listBox.value = ""));
  return reportOn(job);
});
listBox.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  form.querySelector("button").click();
});
addEventListener("beforeunload", (event) => running > 0 && event.preventDefault());
