// The folders that the names of keys lie in.

import { count, el } from "./show.js";

const namesShown = 1000;

export const nameOf = (p) => p.name ?? p.key;

// inFolder returns those matches that are in the folder which a search names, if it names one. The nearest reading wins.
export function inFolder(matches, search) {
  const folder = `${search.replace(/\/$/, "")}/`;
  const loose = (text) => text.normalize().toLowerCase();
  const readings = [
    (name) => name.startsWith(folder),
    (name) => loose(name).startsWith(loose(folder)),
    (name) => loose(name).includes(`/${loose(folder)}`),
  ];
  return readings.map((fits) => matches.filter((p) => fits(p.name ?? ""))).find((some) => some.length > 0);
}

// summary counts by folder if there are too many names to read.
export function summary(publications) {
  let lines = publications.map(nameOf);
  if (lines.length > namesShown) {
    const folders = new Map();
    for (const name of lines) {
      const folder = name.includes("/") ? `in ${name.split("/")[0]}/` : "in no folder";
      folders.set(folder, (folders.get(folder) ?? 0) + 1);
    }
    lines = [...folders].map(([folder, keys]) => `${count(keys, "key")} ${folder}`);
  }
  return lines.map((line) => el("li", line));
}
